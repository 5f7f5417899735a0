// Changes a part of the page to match a new drawing of it. Nodes that stay are kept, and with them the selection, focus and scroll.
//
// An element is recognised by its data-key, or else by its tag, first class and order.
// One with data-whole is tied to the code that drew it, as a canvas is, and so is always replaced.

const handlers = ['onclick'];

const identity = (node) => `${node.nodeName} ${node.dataset?.key ?? node.classList?.[0] ?? ''}`;

// Gives parent the children of model, which is used up.
export function patch(parent, model) {
  const spare = Map.groupBy([...parent.childNodes].filter((node) => !node.hasAttribute?.('data-whole')), identity);
  const wanted = [...model.childNodes].map((node) => {
    const old = spare.get(identity(node))?.shift();
    return old ? update(old, node) : node;
  });
  const kept = new Set(wanted);
  for (const node of [...parent.childNodes]) if (!kept.has(node)) node.remove();
  // Moving a node clears its selection, so when the order changes, the others move around the one in use.
  const selection = getSelection();
  const inUse = wanted.find((node) => node.contains(document.activeElement) || (!selection.isCollapsed && node.contains(selection.anchorNode)));
  let next = parent.firstChild;
  for (const node of wanted) {
    if (node === next || node === inUse) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function update(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  for (const name of new Set([...node.getAttributeNames(), ...model.getAttributeNames()])) {
    const value = model.getAttribute(name);
    if (name === 'open' || value === node.getAttribute(name)) continue; // the reader unfolds details
    if (name === 'style') node.style.cssText = model.style.cssText; // the content policy refuses the attribute
    else if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  for (const name of handlers) node[name] = model[name];
  patch(node, model);
  return node;
}
