// Keeps what the user types in a note's form. Every page also works without this script.
const AUTOSAVE_DELAY_MS = 500;
// The draft was changed, sent or deleted elsewhere. Edited text then goes into a new draft.
const STATUS_CONFLICT = 409;
const STATUS_TOO_LARGE = 413;
const STATUS_SERVER_ERROR = 500;

const form = document.getElementById("editor");
const { draft_id: draftId, version } = form.elements;
const counter = document.getElementById("size");
let savedText = encodeText();
// The note whose records the counter has.
let measuredNote = form.elements.note.value;
let lastSave = Promise.resolve();
let autosaveTimer;

// A reload then shows this tab's draft, whatever other tabs have saved.
const ownUrl = new URL(location);
ownUrl.searchParams.set("draft", draftId.value);
history.replaceState(null, "", ownUrl);

function encodeText() {
  const fields = new URLSearchParams(new FormData(form));
  for (const field of [draftId, version]) fields.delete(field.name);
  return fields.toString();
}

// Returns whether the form may be posted. Each save starts from the version that the last has stored.
// A failed save says that nothing is sent, so it also cancels a click that waits behind it.
function saveDraft() {
  const ownSubmit = pendingSubmit;
  const save = lastSave.then(postDraft).catch(() => showProblem("unsaved", true));
  return (lastSave = save.then((isPostable) => {
    if (!isPostable && pendingSubmit !== ownSubmit) cancelSubmit("the save before it did not succeed");
    return isPostable;
  }));
}

async function postDraft() {
  if (!(await verifyLaunch())) return showProblem("unsaved", false);
  const [text, note] = [encodeText(), form.elements.note.value];
  const body = `draft_id=${draftId.value}&version=${version.value}&${text}`;
  const response = await fetch("autosave", { method: "POST", body });
  const storedId = response.headers.get("qcf-draft-id");
  const isMoved = storedId && storedId !== draftId.value;
  if (storedId) {
    [draftId.value, version.value] = [storedId, response.headers.get("qcf-draft-version")];
  }
  if (isMoved) {
    history.replaceState(null, "", `write?draft=${storedId}`);
    document.getElementById("moved").textContent = await response.text();
    showProblem("moved", true);
  }
  if (response.headers.has("qcf-note-size")) {
    counter.textContent = response.headers.get("qcf-note-size");
    counter.className = response.headers.get("qcf-note-tone");
    measuredNote = note;
    showCharacterCount();
  }
  if (storedId && !response.headers.has("qcf-has-warning")) withdrawSendWarning();
  if (response.headers.has("qcf-is-dequeued")) showProblem("dequeued", true);
  const isSaved = response.ok || response.status === STATUS_CONFLICT;
  if (isSaved && text !== savedText) document.getElementById("invalid")?.classList.add("outdated");
  if (isSaved) savedText = text;
  if (response.status >= STATUS_SERVER_ERROR) {
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    document.getElementById("cause").textContent = page.querySelector("main")?.textContent;
  }
  showProblem("truncated", response.status === STATUS_TOO_LARGE);
  showProblem("unsaved", !isSaved && response.status !== STATUS_TOO_LARGE);
  return isSaved && !isMoved;
}

function showProblem(id, isShown) {
  document.getElementById(id).hidden = !isShown;
}

function withdrawSendWarning() {
  for (const element of document.querySelectorAll(".send-warning")) element.classList.add("outdated");
  const queueButton = document.getElementById("queue-anyway");
  if (queueButton) Object.assign(queueButton, { textContent: "Queue", value: "true" });
}

// Only `qcf ui` can compress the note, so the rest of the counter is invisible until the next save.
function showCharacterCount() {
  const note = form.elements.note.value;
  const count = [...note].length;
  const records = Object.assign(document.createElement("span"), {
    textContent: counter.textContent.replace(/^\d+ \w+/, ""),
    className: note === measuredNote ? "" : "outdated",
  });
  counter.replaceChildren(`${count} character${count === 1 ? "" : "s"}`, records);
}

form.addEventListener("input", () => {
  showCharacterCount();
  clearTimeout(autosaveTimer);
  autosaveTimer = setTimeout(saveDraft, AUTOSAVE_DELAY_MS);
});

const preparation = document.getElementById("preparation");
const [prepareButton, preparationStatus] = preparation.children;
preparation.hidden = false;
prepareButton.addEventListener("click", async () => {
  prepareButton.hidden = true;
  preparationStatus.textContent = "Preparing. You can go on typing.";
  form.elements.note.focus();
  const request = async () => (await verifyLaunch()) && fetch("prepare", { method: "POST" });
  const response = await request().catch(() => {});
  preparationStatus.textContent = response?.ok ? await response.text() : "The preparation failed. You can still send.";
});

// A failed post would replace the page, and its text, with the browser's error.
form.addEventListener("submit", (event) =>
  submitAfterCheck(event, () => {
    clearTimeout(autosaveTimer);
    showProblem("unsaved", false);
    return saveDraft();
  }),
);

// The response to a post replaces the page without a question, so text that is typed meanwhile would be lost.
function setReadOnly(isReadOnly) {
  for (const field of form.querySelectorAll("textarea, [type=text]")) field.readOnly = isReadOnly;
}

form.addEventListener("formdata", () => isSubmitting && setReadOnly(true));
form.addEventListener("keydown", (event) => event.target.readOnly && reportPostedSubmit());
addEventListener("pageshow", () => setReadOnly(false));

addEventListener("beforeunload", (event) => {
  if (encodeText() !== savedText) event.preventDefault();
});
