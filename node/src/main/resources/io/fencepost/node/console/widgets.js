// The pieces that the cards share.

import { el } from "./dom.js";
import { visible } from "./words.js";

export const heading = (id, title, ...beside) => el("div.heading", el("h2", { id: `${id}-title` }, title), beside);

export const aside = (...text) => el("p.aside", text);

export const empty = (...text) => el("p.empty", text);

/** The tone is good, busy, warning, alarm or unknown. Each has a shape as well as a colour. */
export const state = (tone, text) => el(`span.state.${tone}`, text);

export const keyText = (entity) => el("bdi.key", visible(entity));

export const entityButton = (entity) =>
  el("button.link", { type: "button", "data-action": "look-up", "data-entity": entity }, keyText(entity));

export const number = (text, tone) => el(tone ? `td.number.${tone}` : "td.number", text);

export const bar = (share, label) => el("progress", { max: 1, value: share, "aria-label": label });

export const row = (key, name, ...cells) => el("tr", { "data-key": key }, el("th", { scope: "row" }, name), cells);

/** A column whose name ends in ">" holds numbers. On a narrow screen the table scrolls by itself. */
export function table(label, columns, rows) {
  const head = columns.map((name) =>
    el(name.endsWith(">") ? "th.number" : "th", { scope: "col" }, name.replace(/>$/, "")),
  );
  rows.forEach((it) => [...it.cells].forEach((cell, at) => (cell.dataset.column = head[at]?.textContent)));
  const whole = el("table", { "aria-label": label }, el("thead", el("tr", head)), el("tbody", rows));
  // The keys scroll it only if something in it can have the focus.
  return el("div.scroll", { "data-key": label, tabindex: !whole.querySelector("a, button") && 0 }, whole);
}

export const command = (text) =>
  el("button.command", { type: "button", "data-action": "copy", title: "Copy", "aria-label": `${text} (copy)` }, text);

/** For the console's own words, and for no text that an application or a database had a hand in. */
export const withCommands = (text) => text.split("`").map((piece, at) => (at % 2 === 1 ? command(piece) : piece));
