// DOM construction and formatting. Strings become text nodes and are never parsed as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** `tone` is "good", "warning", "bad" or "neutral". */
export const createBadge = (tone, text) =>
  createElement("span", { className: `badge ${tone}` }, text);

export const createNotice = (tone, ...children) =>
  createElement("p", { className: `notice ${tone}` }, ...children);

export const createNote = (text) => createElement("p", { className: "muted" }, text);

export const createButton = (text, onclick, properties) =>
  createElement("button", { type: "button", onclick, ...properties }, text);

export const formatCount = (count) =>
  count == null ? "–" : Math.round(count).toLocaleString("en");

/** Format an ISO 8601 time in the browser's time zone, with its date unless that is today. */
export function formatTime(isoTime) {
  if (isoTime == null) return "–";
  const time = new Date(isoTime);
  const isToday = time.toDateString() === new Date().toDateString();
  return time.toLocaleString("en-GB", {
    timeStyle: "short",
    dateStyle: isToday ? undefined : "medium",
  });
}

export const localizeTimes = (text) => text.replace(/[\d-]{10}T[\d:]{8}Z/g, formatTime);
