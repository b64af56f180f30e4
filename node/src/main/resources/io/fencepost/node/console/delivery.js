// The cards for databases, parked updates, and one entity's versions.

import { byId, el, show } from "./dom.js";
import {
  aside,
  bar,
  empty,
  entityButton,
  heading,
  keyText,
  number,
  row,
  state,
  table,
  withCommands,
} from "./widgets.js";
import { NONE, clock, count, duration, percent, plural, rate } from "./words.js";

const WORST_FIRST = ["alarm", "warning", "busy", "unknown", "good"];
const DATABASE_TONES = { up: "good", catching_up: "busy", rewinding: "busy", down: "warning", paused: "warning" };

/** Each reason's tone, name and remedy. NAME stands for the database. */
const REASONS = {
  REJECTED: [
    "warning",
    "rejected",
    "Change the database so that it takes the value, and retry. `fencepost database parked NAME` gives its reason.",
  ],
  FAILING: [
    "warning",
    "keeps failing",
    "End the transaction that holds the row, or mend the trigger. It then goes on by itself.",
  ],
  CONFLICT: [
    "warning",
    "conflicts with a row",
    "A unique or foreign key refuses it. It goes on by itself once the other row has changed. `fencepost database parked NAME` says what else to do.",
  ],
  DATABASE_BEHIND: [
    "alarm",
    "database behind",
    "The database has lost updates. `fencepost database rewind NAME` lists those that it can get back.",
  ],
  DATABASE_AHEAD: [
    "alarm",
    "database ahead",
    "Something else wrote to the database. Save what it holds, and find out why.",
  ],
  ROW_CHANGED: [
    "alarm",
    "row changed",
    "The update would replace what someone else wrote. See `fencepost database reconcile --help`.",
  ],
  UNDECIDED: [
    "alarm",
    "may have arrived",
    "The fence has lost tokens, and the update may have taken effect. `fencepost database parked NAME` says what to do.",
  ],
  UNADOPTED_ROW: [
    "alarm",
    "row not adopted",
    "The update would replace a row that Fencepost never saw. See `fencepost database reconcile --help`.",
  ],
};

const STANDINGS = {
  in_step: ["good", "in step"],
  lagging: ["busy", "on its way"],
  parked: ["warning", "parked"],
  given_up: ["warning", "given up"],
  unanswered: ["unknown", "no answer"],
  behind: ["alarm", "has lost updates"],
  different: ["alarm", "value differs"],
  unchecked: ["alarm", "value cannot be checked"],
  ahead: ["alarm", "ahead"],
  unadopted: ["alarm", "row not adopted"],
};

/** The tone of a part whose database holds something else, and will not get over that by itself. */
export function disagreementOf({ standing }) {
  const tone = STANDINGS[standing]?.[0];
  return (tone === "alarm" || standing === "given_up") && tone;
}

/**
 * Parked updates count as a backlog, so their database is "catching up" for ever, and its time to go is
 * only the noise of two rates. It is believed only if more is pending than is parked or just on its way.
 */
const hasBacklog = ({ parked, pending, arrival_rate }) => pending > parked + 2 * arrival_rate;

const waitsForParked = (it) =>
  ["up", "catching_up"].includes(it.state) && it.parked > 0 && (it.seconds_to_go === null || !hasBacklog(it));

function stateOf(database) {
  const wentBack =
    database.restore_alarms.length > 0 || database.parked_chains.some((it) => it.reason === "DATABASE_BEHIND");
  const word = database.state.replace("_", " ");
  if (!wentBack && waitsForParked(database)) return ["warning", "some parked"];
  if (!wentBack && database.has_losses) return ["warning", database.state === "up" ? "some lost" : `${word}, some lost`];
  return wentBack
    ? ["alarm", database.state === "up" ? "went back" : `${word}, went back`]
    : [DATABASE_TONES[database.state] ?? "unknown", word];
}

export function showDatabases({ databases, shards, complete }) {
  const known = (text) => (shards.some((it) => it.leader !== null) ? text : NONE);
  const rank = (it) => WORST_FIRST.indexOf(stateOf(it)[0]);
  const rows = databases
    .toSorted((a, b) => rank(a) - rank(b) || a.name.localeCompare(b.name, "en", { numeric: true }))
    .map((it) => {
      const atLeast = complete ? "" : "≥ ";
      const behind = ["down", "paused", "rewinding", "catching_up"].includes(it.state) && "strong";
      return row(
        it.name,
        it.name,
        el("td", state(...stateOf(it))),
        number(known(atLeast + count(it.pending)), behind),
        number(it.pending > 0 ? atLeast + duration(it.oldest_ms) : NONE, behind),
        number(known(rate(it.arrival_rate))),
        number(known(rate(it.drain_rate))),
        number(it.parked > 0 ? count(it.parked) : NONE, it.parked > 0 && "warning"),
        number(known(percent(it.budget_used)), it.budget_used >= 0.9 ? "alarm" : it.budget_used >= 0.5 && "warning"),
        el("td.outlook", outlook(it)),
      );
    });
  show(
    byId("databases"),
    heading("databases", "Databases", !complete && aside("A shard did not answer, so the true lag may be higher")),
    table(
      "Databases",
      ["Database", "State", "Pending>", "Lag>", "In/s>", "Out/s>", "Parked>", "Budget>", "Time to go"],
      rows,
    ),
  );
}

function outlook(database) {
  const { state, pending, seconds_to_go, progress, catch_up_cap, parked } = database;
  if (waitsForParked(database)) return hasBacklog(database) ? "not shrinking" : "waits for the parked";
  if (state === "catching_up") {
    return [
      bar(progress, "Caught up"),
      seconds_to_go === null ? "not shrinking" : duration(Math.max(1, seconds_to_go) * 1000),
      catch_up_cap > 0 && el("small", `capped at ${count(catch_up_cap)}/s`),
      parked > 0 && el("small", "but for the parked"),
    ];
  }
  return (state === "down" || state === "paused") && pending > 0 ? fillsIn(database) : NONE;
}

/** By the fullest shard, if updates go on as now. That is how long the outage may last. */
function fillsIn({ pending, arrival_rate, budget_used }) {
  const seconds = ((1 - budget_used) / budget_used) * (pending / arrival_rate);
  if (budget_used >= 1) return "budget is full";
  return seconds < 48 * 3600 ? `budget lasts ${duration(seconds * 1000)}` : "budget lasts for days";
}

export function showParked({ databases }) {
  const holding = databases.filter((it) => it.parked > 0);
  const card = byId("parked");
  const hadFocus = card.contains(document.activeElement);
  // It stays while the operator is in it, so that the focus has somewhere to be.
  card.hidden = holding.length === 0 && !hadFocus;
  show(
    card,
    heading("parked", "Parked updates", aside("Kept, and held back from one database only")),
    holding.length === 0 ? empty("Nothing is parked.") : holding.map(parkedOf),
  );
  if (hadFocus && !card.contains(document.activeElement)) card.focus({ preventScroll: true });
}

function parkedOf({ name, parked, parked_chains }) {
  const reasonOf = (reason) => REASONS[reason] ?? ["warning", reason, ""];
  const retry = (text, label, entity) =>
    el(
      "button",
      { type: "button", "data-action": "retry", "data-database": name, "data-entity": entity, "aria-label": label },
      text,
    );
  const rows = parked_chains.map((chain) =>
    row(
      chain.entity,
      entityButton(chain.entity),
      el("td", state(...reasonOf(chain.reason))),
      number(String(chain.token)),
      number(chain.database_token > 0 ? String(chain.database_token) : "none"),
      number(retry("Retry", `Retry ${chain.entity} for ${name}`, chain.entity)),
    ),
  );
  const remedies = [...new Set(parked_chains.map((chain) => reasonOf(chain.reason)[2]))];
  if (parked > rows.length) {
    remedies.push(`These are ${rows.length} of ${count(parked)}. \`fencepost database parked NAME\` lists them all.`);
  }
  return el(
    "div.group",
    { "data-key": name },
    el(
      "div.heading",
      el("h3", name, el("small", plural(parked, "entity", "entities"))),
      retry("Retry all", `Retry all for ${name}`),
    ),
    remedies.map((remedy) => el("p.remedy", withCommands(remedy.replaceAll("NAME", () => name)))),
    table(`Parked for ${name}`, ["Entity", "Reason", "Version>", "Database has>", "Action>"], rows),
  );
}

/** The outcome has the `versions` and when they came, or a `failure`, or neither while it is awaited. */
export function showEntity(entity, { versions, at, failure }) {
  const button = (action, text) =>
    el("button", { type: "button", "data-key": action, "data-action": action, "data-entity": entity }, text);
  byId("entity").hidden = false;
  show(
    byId("entity"),
    heading(
      "entity",
      keyText(entity),
      versions &&
        aside(`Version ${versions.version} · shard ${versions.shard} on ${versions.leader} · as of ${clock(at)}`),
      button("look-up", "Refresh"),
      button("close-entity", "Close"),
    ),
    versions ? partsOf(versions) : empty(failure?.message ?? "Asking the databases…"),
  );
}

function partsOf({ databases }) {
  if (databases.length === 0) return empty("Fencepost has no part of this entity. Keys must match exactly.");
  const rows = databases.map((part) =>
    row(
      part.name,
      part.name,
      el("td", state(...(STANDINGS[part.standing] ?? ["unknown", part.standing]))),
      number(String(part.token)),
      number([
        part.standing === "unanswered" && el("small", "last confirmed "),
        part.database_token > 0 ? String(part.database_token) : "none",
      ]),
    ),
  );
  return table("Versions", ["Database", "Standing", "Committed version>", "Database has>"], rows);
}
