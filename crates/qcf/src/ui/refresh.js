// Reloads the page once its content has changed, and never during a click.
{
  // The time that a released button gets to submit its form.
  const CLICK_DELAY_MS = 500;
  const { intervalS, version } = document.currentScript.dataset;
  const listBoxes = () => [...document.querySelectorAll("details")];
  const getTitle = (box) => box.querySelector("summary").textContent;
  let busyUntilMs = 0;
  let isLeaving = false;

  function reloadWhenIdle() {
    if (isLeaving || performance.now() < busyUntilMs) return setTimeout(reloadWhenIdle, 100);
    history.replaceState(listBoxes().filter((box) => box.open).map(getTitle), "");
    location.reload();
  }

  async function checkForChange() {
    try {
      if (!(await verifyLaunch())) return scheduleCheck();
      const response = await fetch(location.href, { headers: { accept: "text/html" }, redirect: "manual" });
      if (response.headers.get("qcf-page-version") !== version) return reloadWhenIdle();
      const page = new DOMParser().parseFromString(await response.text(), "text/html");
      document.getElementById("progress")?.replaceWith(page.getElementById("progress"));
    } catch {
      // The next check says whether `qcf ui` has stopped.
    }
    scheduleCheck();
  }

  function scheduleCheck() {
    setTimeout(checkForChange, intervalS * 1000);
  }

  for (const type of ["pointerdown", "keydown"]) {
    addEventListener(type, (event) => {
      // A context menu or a shortcut may swallow the release.
      const isPress = event.button === 0 || event.key === " ";
      busyUntilMs = isPress ? Infinity : performance.now() + CLICK_DELAY_MS;
    });
  }
  for (const type of ["pointerup", "pointercancel", "keyup", "blur"]) {
    addEventListener(type, () => (busyUntilMs = performance.now() + CLICK_DELAY_MS));
  }
  addEventListener("submit", (event) => (isLeaving = !event.defaultPrevented));
  addEventListener("pageshow", () => (isLeaving = false));
  for (const box of listBoxes()) box.open ||= history.state?.includes(getTitle(box));
  history.replaceState(null, "");
  scheduleCheck();
}
