setTimeout(function reloadUnlessTyping() {
  if (document.activeElement.tagName === "INPUT") setTimeout(reloadUnlessTyping, 1000);
  else location.reload();
}, 5000);
