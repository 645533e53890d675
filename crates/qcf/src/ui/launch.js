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

{
  let verifiedForm;
  document.addEventListener("submit", async (event) => {
    const form = event.target;
    const hasText = form.querySelector("textarea, [type=text], [type=password]");
    // The editor verifies the launch when it saves its draft.
    if (!hasText || form === verifiedForm || form.id === "editor") return;
    event.preventDefault();
    if (!(await verifyLaunch())) return document.getElementById("stopped").scrollIntoView();
    verifiedForm = form;
    form.requestSubmit(event.submitter);
    verifiedForm = undefined;
  });
}
