// Changes only what differs, so that a selection, the focus and a click outlast a new answer.

/** @param {string} id @param {Child[]} children */
export function update(id, ...children) {
  updateChildren(byId(id), present(children).map((child) => (typeof child === "string" ? new Text(child) : child)));
}

/** @param {Node} parent @param {Node[]} wanted */
function updateChildren(parent, wanted) {
  const existing = [...parent.childNodes];
  existing.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, place) => {
    const old = existing[place];
    if (!old) parent.appendChild(node);
    else if (old.isEqualNode(node)) return;
    else if (old.cloneNode().isEqualNode(node.cloneNode())) updateChildren(old, [...node.childNodes]);
    else old.replaceWith(node);
  });
}
