const refreshIntervalMs = 5000;
// A status waits for silent nodes, so its timeout is long. The probe needs only this page's node.
const refreshTimeoutMs = 15000;
const probeIntervalMs = 1000;
const probeTimeoutMs = 2000;
// The page is out of date from a failure until the next refresh succeeds.
let isOutOfDate = false;

// Changes only what differs, so that the focus, the selection and the scroll positions survive.
function patchNode(current, next) {
  if (current.nodeName !== next.nodeName) {
    current.replaceWith(next);
  } else if (current.nodeType !== Node.ELEMENT_NODE) {
    if (current.nodeValue !== next.nodeValue) current.nodeValue = next.nodeValue;
  } else {
    for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
    for (const { name, value } of next.attributes) if (current.getAttribute(name) !== value) current.setAttribute(name, value);
    const children = [...current.childNodes];
    const nextChildren = [...next.childNodes];
    nextChildren.forEach((child, index) => index < children.length ? patchNode(children[index], child) : current.append(child));
    for (const child of children.slice(nextChildren.length)) child.remove();
  }
}

function markOutOfDate(error) {
  isOutOfDate = true;
  const banner = document.getElementById("banner");
  banner.className = "down";
  banner.textContent = `This page is out of date: its node did not answer (${error.message}). Ask another node.`;
  document.getElementById("status").className = "stale";
}

async function refreshStatus() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(refreshTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    if (!page.getElementById("status")) throw new Error(`HTTP status ${response.status}`);
    for (const id of ["status", "source"]) patchNode(document.getElementById(id), page.getElementById(id));
    isOutOfDate = false;
  } catch (error) {
    markOutOfDate(error);
  }
  setTimeout(refreshStatus, refreshIntervalMs);
}

async function probeNode() {
  try {
    if (!isOutOfDate) await fetch(location.href, { method: "HEAD", signal: AbortSignal.timeout(probeTimeoutMs) });
  } catch (error) {
    markOutOfDate(error);
  }
  setTimeout(probeNode, probeIntervalMs);
}

setTimeout(refreshStatus, refreshIntervalMs);
setTimeout(probeNode, probeIntervalMs);
