// Keeps what the user types in a note's form. Every page also works without this script.
const AUTOSAVE_DELAY_MS = 500;

const form = document.getElementById("editor");
const encodeForm = () => new URLSearchParams(new FormData(form)).toString();
let savedContent = encodeForm();
let autosaveTimer;
let isSubmitting = false;

// Returns whether this launch of `qcf ui` has stored the form's text.
async function saveDraft() {
  const content = encodeForm();
  const request = fetch("autosave", { method: "POST", body: content });
  const isSaved = await request.then((response) => response.ok, () => false);
  if (isSaved) savedContent = content;
  document.getElementById("unsaved").hidden = isSaved;
  return isSaved;
}

form.addEventListener("input", () => {
  clearTimeout(autosaveTimer);
  autosaveTimer = setTimeout(saveDraft, AUTOSAVE_DELAY_MS);
});

// A failed post would replace the page, and its text, with the browser's error.
form.addEventListener("submit", async (event) => {
  if (isSubmitting) return;
  event.preventDefault();
  clearTimeout(autosaveTimer);
  isSubmitting = await saveDraft();
  if (isSubmitting) form.requestSubmit(event.submitter);
});

addEventListener("pageshow", () => (isSubmitting = false));
addEventListener("beforeunload", (event) => {
  if (!isSubmitting && encodeForm() !== savedContent) event.preventDefault();
});
