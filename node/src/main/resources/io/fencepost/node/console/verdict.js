// Is all well, and if not, what to do. The alarms and warnings are the node's own, as in `fencepost status`.

import { busiestOf } from "./cluster.js";
import { byId, el, show } from "./dom.js";
import { disagreementOf } from "./delivery.js";
import { entityButton, state, withCommands } from "./widgets.js";
import { clock, duration, plural, rate, visible } from "./words.js";

const LABELS = { alarm: "Alarm", warning: "Warning", busy: "Note" };
const SIGNS = { good: "✓", busy: "✓", warning: "!", alarm: "!", unknown: "?" };

/** A lag that is worth a word, although the database is up. */
const LONG_LAG_MS = 10000;

/** Longer than an election takes. */
const LONG_SAVE_MS = 2000;

/** With the latest versions of each entity that has been looked up. */
export function showVerdict(status, ...lookedUp) {
  const findings = [...lookedUp.flatMap(disagreements), ...findingsOf(status)];
  const having = (tone) => findings.filter((it) => it.tone === tone).length;
  const [alarms, warnings] = [having("alarm"), having("warning")];
  const items = findings.map((finding) => item(finding, status));
  const details = items.length > 0 && el("ul", items);
  if (alarms > 0) {
    const more = warnings > 0 ? `, ${plural(warnings, "warning")}` : "";
    present("alarm", `Act now: ${plural(alarms, "alarm")}${more}`, summary(status), details);
  } else if (warnings > 0) {
    present("warning", `Needs attention: ${plural(warnings, "warning")}`, summary(status), details);
  } else if (findings.length > 0) {
    present("busy", "Serving, with work under way", summary(status), details);
  } else {
    present("good", "All is well", summary(status));
  }
}

/** Nothing is known of the cluster now, so no earlier verdict is left standing. */
export function showSilence(source, failure, last) {
  const others = (last?.status.nodes ?? []).filter((node) => node.name !== source && node.standing !== "gone");
  const links = others.map((node) => el("a", { href: `//${node.address}/` }, node.name));
  present(
    "unknown",
    failure.answered ? `${source} cannot tell how the cluster is` : `No answer from ${source}`,
    last ? `The figures below are from ${clock(last.at)}, ${duration(Date.now() - last.at)} ago.` : "",
    el(
      "p.advice",
      failure.answered ? failure.message : "It is down, or the way to it is. The rest of the cluster may be well.",
      " This page keeps trying.",
      links.length > 0 && [" Ask another node:", links],
    ),
  );
}

export function showPause(last) {
  present("unknown", "Paused", last ? `The figures below are from ${clock(last.at)}.` : "");
}

function present(tone, headline, text, details) {
  byId("verdict").className = `card ${tone}`;
  show(byId("sign"), SIGNS[tone]);
  show(byId("headline"), headline);
  show(byId("summary"), text);
  show(byId("findings"), details);
  document.title = `${headline} · Fencepost`;
}

function summary({ nodes, shards, databases, complete, backup_age_ms }) {
  const members = nodes.filter((node) => node.standing !== "gone");
  const of = (all, test) => `${all.filter(test).length} of ${all.length}`;
  return [
    `${of(members, (it) => it.state === "up")} nodes up`,
    `${of(shards, (it) => it.leader !== null)} shards have a leader`,
    complete
      ? `${of(databases, (it) => ["up", "catching_up"].includes(it.state))} databases up`
      : "the databases' lag is not fully known",
    backup_age_ms === null ? "no backup is known" : `last backup ${duration(backup_age_ms)} ago`,
  ].join(" · ");
}

function findingsOf(status) {
  const toned = (tone, texts) => texts.map((text) => ({ tone, text }));
  return [
    ...toned("alarm", [...isolation(status), ...status.alarms]),
    ...toned("warning", [
      ...status.warnings.map(withoutKeys),
      ...refusals(status),
      ...timeouts(status),
      ...slowness(status),
    ]),
    ...toned("busy", underWay(status)),
  ];
}

function isolation({ nodes, unanswered }) {
  const members = nodes.filter((node) => node.standing !== "gone");
  const silent = members.filter((node) => unanswered.includes(node.name));
  return silent.length * 2 > members.length
    ? [
        "This node hears from fewer than half of the nodes. It may be the one that is cut off, so open another node's console before you act.",
      ]
    : [];
}

function refusals({ traffic }) {
  return traffic.turned_away_per_second > 0
    ? [
        `About ${rate(traffic.turned_away_per_second)} requests a second are turned away. Unless a disk or a budget is named above, there is more work than the leaders can take: look at the busiest entities.`,
      ]
    : [];
}

/** Only a look-up shows these, and only the next one can show that they are mended. */
function disagreements({ entity, databases }) {
  return databases
    .map((part) => ({ name: part.name, tone: disagreementOf(part) }))
    .filter(({ tone }) => tone)
    .map(({ name, tone }) => ({
      tone,
      entity,
      text: `${name} disagrees about an entity that you looked up. See \`fencepost database verify ${name}\`.`,
    }));
}

function timeouts({ traffic }) {
  if (traffic.lock_timeouts_per_second === 0 && traffic.frequent.some((it) => it.updates_per_second === 0)) {
    return ["Callers keep trying for a lock, and none of them saves anything. It comes first among the busiest entities."];
  }
  return traffic.lock_timeouts_per_second > 0
    ? [
        `About ${rate(traffic.lock_timeouts_per_second)} requests a second time out while they wait for a lock. See who holds it among the busiest entities.`,
      ]
    : [];
}

function slowness({ traffic: { save_wait } }) {
  return save_wait?.p99_ms >= LONG_SAVE_MS
    ? [
        `The slowest 1% of updates take ${duration(save_wait.p99_ms)} to be saved. If that lasts, look for a queue among the busiest entities, and then at the nodes' disks and processors.`,
      ]
    : [];
}

function underWay({ nodes, databases, placement, complete, alarms }) {
  const notes = [];
  for (const { name, state, pending, oldest_ms, parked, seconds_to_go } of databases) {
    if (parked === 0 && (state === "catching_up" || (state === "up" && oldest_ms >= LONG_LAG_MS))) {
      const outlook =
        seconds_to_go === null
          ? "Its backlog is not shrinking yet. If that lasts, see whether it is slow or capped."
          : `It needs about ${duration(Math.max(1, seconds_to_go) * 1000)}, and nothing from you.`;
      notes.push(`${name} is ${plural(pending, "update")} behind. ${outlook}`);
    }
  }
  for (const node of nodes.filter((it) => it.state === "catching_up")) {
    notes.push(`${node.name} is catching up. It takes part again by itself.`);
  }
  for (const step of placement.steps) {
    notes.push(`${step.description}. ${step.waiting_for && `Waiting for: ${step.waiting_for}.`}`);
  }
  if (!complete && alarms.length === 0) {
    notes.push("A shard is changing its range. The figures are incomplete for a moment.");
  }
  return notes;
}

/** A key could pass for advice, or plant a command to be copied. The card of parked updates has them all. */
const withoutKeys = (text) =>
  text.replace(
    /^([^:`]*?), such as .*?(\.( They are parked, and go on by themselves once it can\.)? See `[^`]*`\.)$/s,
    "$1$2",
  );

/** The first sentence says what is wrong, and the rest what to do, or else quotes a database's error. */
function item({ tone, text, entity }, status) {
  const [, what, rest] = text.match(/^(.*?(?:\.(?= )|kept for it(?=: )|$))(.*)$/s);
  const isDown = status.databases.some((it) => what.startsWith(`${it.name} is down`));
  const error = rest.startsWith(": ") && el("span.error", visible(rest.slice(2)));
  const busiest = rest.includes("the busiest entities") && busiestOf(status)[0];
  return el(
    "li",
    { "data-key": what.replace(/[\d,.]+/g, "") + (entity ?? "") },
    state(tone, LABELS[tone]),
    el(
      "p",
      el("strong", what, error && "."),
      isDown && " Bring it back, and it catches up by itself.",
      error || withCommands(rest),
      entity !== undefined && [" Once that is mended, look again at ", entityButton(entity)],
      busiest && [" The first of those is ", entityButton(busiest.entity)],
    ),
  );
}
