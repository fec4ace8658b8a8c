// The alliance's sites: counts by state, a filter, and a table with the problems first.

import { createPanel, createTable, updateChildren } from "./components.js";
import { createLinkBadge, formatVersions } from "./dashboard.js";
import { createBadge, createElement, createNote, formatTime } from "./dom.js";

const MAX_UNFILTERED_SITE_COUNT = 10;
const STATE_TONES = { ok: "good", late: "warning", absent: "warning", suspended: "neutral" };

const createStateBadge = (state, text = state) => createBadge(STATE_TONES[state] ?? "bad", text);

const describeRole = (site) =>
  site.max_wait_hours == null ? "required" : `optional after ${site.max_wait_hours} h`;

function describeReason(site) {
  const reason = (site.waiting_reason ?? site.absence_reason)?.replaceAll("_", " ");
  return site.wait_ends_at ? `${reason}, awaited until ${formatTime(site.wait_ends_at)}` : reason;
}

function renderTable({ sites, site_counts: counts }, filterText) {
  const [states, words] = [Object.keys(counts), filterText.toLowerCase().split(" ")];
  const rows = sites
    .toSorted((first, second) => states.indexOf(first.state) - states.indexOf(second.state))
    .map((site) => [
      site.name,
      createStateBadge(site.state),
      describeReason(site),
      describeRole(site),
      site.versions && formatVersions(site.versions),
      createLinkBadge(site.is_connected),
    ])
    .filter((cells) => {
      const text = cells.map((cell) => cell?.textContent ?? cell).join(" ");
      return words.every((word) => text.toLowerCase().includes(word));
    });
  return createTable(rows, ["Site", "State", "Reason", "Role", "Software", "Link"]);
}

/** Return a function from a status to the panel, which keeps its filter, focus and scroll offset. */
export function createSitesRenderer() {
  const filter = createElement("input", { type: "search", placeholder: "Filter" });
  filter.ariaLabel = "Filter the sites";
  const [summary, body] = [createElement("div", { className: "row" }), createElement("div")];
  const panel = createPanel("Sites", summary, filter, body);
  panel.classList.add("wide");

  function renderSites(status) {
    const counts = Object.entries(status.site_counts);
    filter.hidden = status.sites.length <= MAX_UNFILTERED_SITE_COUNT && !filter.value;
    filter.oninput = () => renderSites(status);
    updateChildren(
      summary,
      counts.map(([state, count]) => createStateBadge(state, `${count} ${state}`)),
    );
    updateChildren(body, [
      renderTable(status, filter.value),
      createNote(`The coordinator runs ${formatVersions(status.versions)}.`),
      createNote("Only sums over all sites are opened, so there are no figures for a single site."),
    ]);
    return panel;
  }
  return renderSites;
}
