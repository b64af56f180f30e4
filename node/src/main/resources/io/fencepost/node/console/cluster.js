// The cards for nodes, shards and the busiest entities.

import { byId, el, show } from "./dom.js";
import { aside, empty, entityButton, heading, number, row, state, table } from "./widgets.js";
import { NONE, bytes, count, rate } from "./words.js";

const NODE_TONES = { up: "good", catching_up: "busy", waiting: "warning", unreachable: "warning", sick: "alarm" };
const BUSIEST_SHOWN = 10;

/** Leader, follower, waiting or catching_up; or absent, if that node has not told of the replica. */
function roleOf(nodes, name, shard) {
  const node = nodes.find((it) => it.name === name);
  const replica = node?.state !== "sick" && node?.replicas.find((it) => it.shard === shard);
  return replica?.role ?? "absent";
}

const spaced = (word) => word.replaceAll("_", " ");

export function showNodes({ nodes, shards, placement }) {
  const rows = nodes.map((node) => {
    const known = (text) => (node.state === "unreachable" ? NONE : text);
    const tone = node.standing === "gone" ? "unknown" : (NODE_TONES[node.state] ?? "unknown");
    const remarks = [
      node.standing !== "active" && node.standing,
      [...shards, placement].some((it) => it.suspended.includes(node.name)) && "suspended",
      node.fitness === "slow" && "slow",
    ].filter(Boolean);
    return row(
      node.name,
      [
        el("a", { href: `//${node.address}/`, title: node.address }, node.name),
        node.zone !== "" && el("small", node.zone),
      ],
      el("td", state(tone, spaced(node.state)), remarks.length > 0 && [" ", el("small", remarks.join(", "))]),
      number(known(count(shards.filter((it) => it.leader === node.name).length))),
      number(known(rate(node.updates_per_second))),
      number(known(bytes(node.disk_free_bytes))),
    );
  });
  show(
    byId("nodes"),
    heading(
      "nodes",
      "Nodes",
      aside(placement.leader ? `${placement.leader} leads placement` : "Placement has no leader"),
    ),
    table("Nodes", ["Node", "State", "Leads>", "Updates/s>", "Disk free>"], rows),
  );
}

export function showShards({ nodes, shards }) {
  const rows = shards
    .toSorted((a, b) => a.id - b.id)
    .map((shard) => {
      const known = (value) => (shard.leader === null ? NONE : count(value));
      const replicas = [...new Set([...shard.voters, ...shard.learners, ...shard.suspended])].sort().map((name) => {
        if (shard.suspended.includes(name)) return replica(name, "suspended");
        const reported = roleOf(nodes, name, shard.id);
        // A deposed leader may not know it yet.
        return replica(name, reported === "leader" && name !== shard.leader ? "follower" : reported);
      });
      return row(
        shard.id,
        String(shard.id),
        el("td.replicas", replicas, shard.leader === null && state("alarm", "no leader")),
        number(count(shard.term)),
        number(known(shard.locked_entities)),
        number(known(shard.waiters)),
      );
    });
  const legend = ["leader", "follower", "absent"].map((role) => el(`span.replica.${role}`, role));
  show(
    byId("shards"),
    heading("shards", "Shards", el("p.aside", { "aria-hidden": true }, legend)),
    table("Shards", ["Shard", "Replicas", "Term>", "Locked>", "Waiting>"], rows),
  );
}

function replica(name, role) {
  const isPlain = ["leader", "follower", "absent"].includes(role);
  return el(`span.replica.${role}`, name, el(isPlain ? "span.spoken" : "span", ` ${spaced(role)} `));
}

/** A waiter counts for as much as ten updates a second, so that a queue behind a stuck holder shows. */
export function busiestOf({ busiest, traffic }) {
  const entities = new Map(traffic.frequent.map((it) => [it.entity, it]));
  busiest.forEach((it) => entities.set(it.entity, { ...entities.get(it.entity), ...it }));
  const isStuck = (it) => !it.updates_per_second;
  const weight = (it) => (it.updates_per_second ?? 0) + 10 * (it.waiters ?? 0);
  return [...entities.values()]
    .sort((a, b) => isStuck(b) - isStuck(a) || weight(b) - weight(a))
    .slice(0, BUSIEST_SHOWN);
}

export function showBusiest(status) {
  const rows = busiestOf(status).map((it) =>
    row(
      it.entity,
      entityButton(it.entity),
      number(it.updates_per_second ? rate(it.updates_per_second) : NONE),
      number(it.refused_turns_per_second ? rate(it.refused_turns_per_second) : NONE),
      number(it.waiters ? count(it.waiters) : NONE),
      el("td.holder", it.holder || NONE),
    ),
  );
  show(
    byId("busiest"),
    heading("busiest", "Busiest entities", aside("Estimated from a sample")),
    rows.length === 0
      ? empty(status.complete ? "No entity stands out, and nobody waits for a lock." : "Not every shard answered.")
      : table("Busiest entities", ["Entity", "Updates/s>", "Refused/s>", "Waiting>", "Lock held by"], rows),
  );
}
