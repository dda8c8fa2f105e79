// Replaces the status in place, so that typing in the key box neither stops the updates nor is lost.
const intervalMs = 5000;
const timeoutMs = 15000;
let failureCount = 0;

async function refreshStatus() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(timeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (!page.getElementById("status")) throw new Error(`HTTP status ${response.status}`);
    for (const id of ["status", "source"]) document.getElementById(id).replaceWith(page.getElementById(id));
    failureCount = 0;
  } catch (error) {
    const banner = document.getElementById("banner");
    banner.className = "down";
    banner.textContent = `This page is out of date: its node did not answer (${error.message}; attempts: ${++failureCount}). Ask another node.`;
    document.getElementById("status").className = "stale";
  }
  setTimeout(refreshStatus, intervalMs);
}

setTimeout(refreshStatus, intervalMs);
