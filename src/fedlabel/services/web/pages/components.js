// The cards, tables and paged lists of the operators' pages.

import { callApi } from "./api.js";
import { createButton, createElement, createNote, createNotice } from "./dom.js";

const PAGE_SIZE = 8;

export function createFigure(title, value, note) {
  const children = [createNote(title), createElement("strong", {}, value), createNote(note)];
  return createElement("section", { className: "card figure" }, ...children);
}

export function createPanel(title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement(
    "section",
    { className: "card panel", ariaLabel: title },
    heading,
    ...children,
  );
}

/** `rows` holds arrays of strings, numbers or elements. */
export function createTable(rows, headings) {
  if (rows.length === 0) return createNote("None.");
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tagName, {}, cell ?? "–")));
  const headingRows = headings ? [createRow("th", headings)] : [];
  return createElement("table", {}, ...headingRows, ...rows.map((cells) => createRow("td", cells)));
}

export function createMeter(fraction) {
  const bar = createElement("div");
  bar.style.width = `${100 * Math.min(fraction || 0, 1)}%`;
  return createElement("div", { className: "meter" }, bar);
}

/** Show `progressText` in `container`, and then the element or the error of `request`. */
export async function showResult(container, progressText, request) {
  const progress = createNotice("neutral", progressText);
  container.replaceChildren(progress);
  progress.replaceWith(
    await request.catch((error) => createNotice("bad", `Failed: ${error.message}.`)),
  );
}

/** Like `replaceChildren`, but an unchanged child keeps its focus, scroll offset and selection. */
export function updateChildren(parent, children) {
  const unused = new Set(parent.children);
  const merged = children.map((child) => {
    const match = [...unused].find((element) => element.isEqualNode(child));
    return unused.delete(match) ? match : child;
  });
  for (const element of unused) element.remove();
  merged.forEach((child, index) => {
    if (parent.children[index] !== child)
      parent.insertBefore(child, parent.children[index] ?? null);
  });
}

/** Return the `element` of a panel that pages through the list at `path`, and its `refresh`. */
export function createPagedPanel(title, path, renderItems) {
  const body = createElement("div", {}, createNote("Waiting for a server…"));
  const cursors = [null];
  let nextCursor = null;
  const changePage = (updateCursors) => {
    updateCursors();
    previous.disabled = next.disabled = true;
    refresh();
  };
  const previous = createButton("Previous", () => changePage(() => cursors.pop()));
  const next = createButton("Next", () => changePage(() => cursors.push(nextCursor)));
  const buttons = createElement("div", { className: "row", hidden: true }, previous, next);

  async function refresh() {
    const cursor = cursors.at(-1);
    const query = new URLSearchParams({ limit: PAGE_SIZE, ...(cursor && { cursor }) });
    const page = await callApi("GET", `${path}?${query}`);
    if (cursor !== cursors.at(-1)) return;
    updateChildren(body, [renderItems(page.items)]);
    nextCursor = page.next_cursor;
    previous.disabled = !cursor;
    next.disabled = !nextCursor;
    buttons.hidden = !cursor && !nextCursor;
  }
  return { element: createPanel(title, body, buttons), refresh };
}
