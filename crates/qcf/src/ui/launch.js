// Once `qcf ui` has stopped, any local user can listen on its address. So no typed text is sent
// before the listener has returned a secret that only this launch and its pages know.
const LAUNCH_SECRET = document.currentScript.dataset.secret;
const STOPPED_TEXT =
  "qcf ui has stopped, so this page is out of date, and nothing can be saved or sent. Copy the text that you have typed, and close this tab.";

async function verifyLaunch() {
  const request = fetch("launch-secret", { redirect: "error" }).then((response) => response.text());
  const isSameLaunch = (await request.catch(() => "")) === LAUNCH_SECRET;
  Object.assign(document.getElementById("stopped"), { hidden: isSameLaunch, textContent: STOPPED_TEXT });
  return isSameLaunch;
}

// The submit event that waits for its check. Only the latest click counts.
let pendingSubmit;
let isSubmitting = false;
// The submit event whose post has left. It may wait in `qcf ui`, but the page cannot recall it.
let postedSubmit;
const cancellationBanner = Object.assign(document.createElement("p"), {
  className: "banner caution",
  role: "status",
});

// Posts the form of `event` if `check` resolves to true. That can take long, and the post has the
// fields' values of that moment, so an edit since the click cancels it.
async function submitAfterCheck(event, check) {
  if (isSubmitting) return;
  event.preventDefault();
  cancellationBanner.remove();
  if (event.submitter !== postedSubmit?.submitter) reportPostedSubmit();
  pendingSubmit = event;
  const isAllowed = await check();
  if (pendingSubmit !== event) return;
  pendingSubmit = undefined;
  if (!isAllowed) return document.querySelector("#stopped:not([hidden])")?.scrollIntoView();
  isSubmitting = true;
  postedSubmit = event;
  event.target.requestSubmit(event.submitter);
  isSubmitting = false;
}

function cancelSubmit(cause) {
  if (!pendingSubmit) return;
  // After a double click, the post of the first click may be on its way.
  if (!postedSubmit) showBanner(pendingSubmit, `The button had no effect, because ${cause}. Press it again.`);
  pendingSubmit = undefined;
}

function reportPostedSubmit() {
  const text =
    "The form has been posted already, as it was at the click. An edit or another button does not cancel that. If you have stopped the page, reload it.";
  if (postedSubmit) showBanner(postedSubmit, text);
}

function showBanner(submitEvent, text) {
  cancellationBanner.textContent = text;
  submitEvent.target.after(cancellationBanner);
}

document.addEventListener("input", (event) => {
  if (event.target.form === pendingSubmit?.target) cancelSubmit("you changed the form while it waited");
  if (event.target.form === postedSubmit?.target) reportPostedSubmit();
});
// The browser may keep the page, and would resume the check when the user goes back.
addEventListener("pagehide", () => cancelSubmit("you left the page while it waited"));
addEventListener("pageshow", () => (postedSubmit = undefined));

document.addEventListener("submit", (event) => {
  const form = event.target;
  const hasText = form.querySelector("textarea, [type=text], [type=password]");
  // The editor verifies the launch when it saves its draft.
  if (hasText && form.id !== "editor") submitAfterCheck(event, verifyLaunch);
  else if (!hasText) {
    cancelSubmit("you pressed another while it waited");
    reportPostedSubmit();
  }
});
