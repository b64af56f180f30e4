import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:http2";
import { describe, it } from "node:test";
import { newKey, VISIT } from "./support/clients.js";
import { cluster } from "./support/cluster.js";
import { ask, assertProblem, expect, faultsOfBody, lock } from "./support/contract.js";
import { operations, send, validity, type Question } from "./support/contract.js";
import { crowdOutLoner } from "./support/crowd.js";

const parts = { billing: 1 };
const patch = { parts: VISIT };

/** A well-formed request of each kind for an entity. */
const BODIES = {
  get: undefined,
  list: undefined,
  delete: undefined,
  patch,
  lock: {},
  commit: { token: 1, parts },
  renew: { token: 1 },
  release: { token: 1 },
  awaitDelivery: { version: 0, wait_for: ["billing"] },
};

/** Each attempt has an entity and a grant of its own. */
const underGrant = (next: (key: string, token: number) => ReturnType<typeof ask>) => async () => {
  const key = newKey();
  return next(key, await lock(key));
};

const commit = (key: string, token: number, question: Question = {}) =>
  ask("commit", { key, body: { token, parts }, ...question });

const lockOut = () =>
  expect(
    409,
    underGrant((key) => ask("patch", { key, body: patch })),
  );

/** A patch waits for 30 s, so in a run of all the tests it begins now, beside the other suites. */
const lockedOut = process.execArgv.join().includes("--test-name-pattern") ? undefined : lockOut();

// The last suite checks that nothing in the document has gone unseen.
describe("the OpenAPI document", () => {
  it("is valid", () => assert.deepEqual(validity, { valid: true }));

  it("describes every success", async () => {
    const key = newKey();
    const operations = [
      { op: "add", path: "/a", value: [1] },
      { op: "test", path: "/a/0", value: 1 },
      { op: "replace", path: "/a", value: 2 },
      { op: "increment", path: "/a", value: 0.5 },
      { op: "copy", from: "/a", path: "/b" },
      { op: "move", from: "/b", path: "/c" },
      { op: "remove", path: "/c" },
    ];
    const headers = { "If-Match": '"0"', "Idempotency-Key": key };
    await expect(200, () =>
      ask("patch", { key, headers, body: { parts: { billing: operations } } }),
    );
    const events = [{ database: "billing", type: "charge", value: null }];
    const wait = { wait_for: ["billing"], wait_ms: 10 };
    await expect(200, () => ask("patch", { key, body: { events, ...wait } }));
    await expect(200, () => ask("awaitDelivery", { key, body: { version: 0, ...wait } }));
    await expect(
      200,
      underGrant((key, token) => commit(key, token, { body: { token, events, ...wait } })),
    );
    await expect(200, () => ask("get", { key }));
    await expect(200, underGrant(commit));
    for (const id of ["renew", "release"]) {
      await expect(
        200,
        underGrant((key, token) => ask(id, { key, body: { token } })),
      );
    }
    await expect(200, () => ask("versions", { query: `?entity=${encodeURIComponent(key)}` }));
    for (const id of ["status", "retry", "metrics", "health", "readiness", "openapi", "console"]) {
      await expect(200, () => ask(id));
    }
  });

  it("describes listing and deleting", async () => {
    const prefix = newKey();
    const keys = ["a", "b", "c", "d", "gone"].map((name) => `${prefix}/${name}`);
    const headers = { Prefer: "return=minimal" };
    for (const key of keys) {
      await expect(200, () =>
        ask("patch", { key, headers, body: { parts: { ...VISIT, pharmacy: VISIT.billing } } }),
      );
    }
    const key = keys.pop()!;
    await expect(412, () => ask("delete", { key, headers: { "If-Match": '"1"' } }));
    await expect(400, () => ask("delete", { key, headers: { "If-Match": "any" } }));
    await expect(404, () => ask("delete", { key: newKey() }));
    const deleted = await expect(200, () => ask("delete", { key }));
    assert.deepEqual((await expect(200, () => ask("delete", { key }))).body, deleted.body);
    assert.deepEqual((await expect(200, () => ask("get", { key }))).body, {
      ...deleted.body,
      parts: {},
    });

    const listed: string[] = [];
    for (let after: string | null = ""; after !== null;) {
      const query = `?prefix=${encodeURIComponent(prefix)}/&limit=3&after=${after}`;
      const { body } = await expect(200, () => ask("list", { query }));
      assert.ok(body.entities.length <= 3);
      listed.push(...body.entities.map((it: { key: string }) => it.key));
      after = body.next;
    }
    assert.deepEqual(listed.sort(), keys);
    await expect(400, () => ask("list", { query: "?after=patient/1" }));
  });

  it("agrees with a node on which bodies are valid", async () => {
    const invalid = {
      lock: [
        { lease_ms: 9 },
        { lease_ms: 60_001 },
        { wait_ms: -1 },
        { wait_ms: 600_001 },
        { wait_ms: 0.5 },
        { allow_unknown_parts: 1 },
        { wait_for: "billing" },
        { wait_for: [1] },
        { other: 1 },
      ],
      commit: [
        { parts },
        { token: 1 },
        { token: 0, parts },
        { token: 2 ** 53, parts },
        { token: 1, parts: {} },
        { token: 1, parts, wait_ms: 1 },
        { token: 1, parts, other: 1 },
      ],
      renew: [{}, { token: "1" }, { token: 1, other: 1 }],
      release: [{}, { token: 1, other: 1 }],
      awaitDelivery: [{ version: 0 }, { wait_for: ["billing"] }, { version: 0, wait_for: [] }],
      patch: [
        {},
        { parts: {} },
        { parts },
        { parts: { billing: [{ op: "burn", path: "" }] } },
        { parts: { billing: [{ op: "add", path: "/a" }] } },
        { ...patch, other: 1 },
        { events: [] },
        { events: [{ database: "billing", type: "charge" }] },
        { events: [{ database: "billing", type: "a b", value: 1 }] },
        { events: [{ database: "billing", type: "charge", value: 1, other: 1 }] },
      ],
    };
    for (const [id, bodies] of Object.entries(invalid)) {
      for (const body of bodies) {
        assert.ok(faultsOfBody(id, body), `the document allows ${JSON.stringify(body)}`);
        await expect("INVALID", () => ask(id, { body }));
      }
    }
    for (const body of [
      { lease_ms: 10, wait_ms: 0 },
      { lease_ms: 60_000, wait_ms: 600_000 },
    ]) {
      await lock(newKey(), { body });
    }
  });

  it("describes every refusal", async () => {
    await expect("INVALID", () => ask("get", { key: "k".repeat(513) }));
    await expect("NOT_FOUND", () => ask("get", { key: newKey() }));
    await expect("UNKNOWN_DATABASE", () =>
      ask("patch", { body: { parts: { morgue: VISIT.billing } } }),
    );
    await expect(412, () =>
      ask("patch", { key: newKey(), body: patch, headers: { "If-Match": '"7"' } }),
    );
    await expect(
      409,
      underGrant((key) => ask("lock", { key, body: { wait_ms: 0 } })),
    );
    await expect(
      "FENCED",
      underGrant((key, token) => commit(key, token + 1)),
    );
    await expect(
      "FENCED",
      underGrant((key, token) => ask("renew", { key, body: { token: token + 1 } })),
    );
    await expect(
      422,
      underGrant(async (key, token) => {
        await commit(key, token);
        return commit(key, token, { body: { token, parts: { billing: 2 } } });
      }),
    );
    const misdated = { "Idempotency-Key": `write-id:${10 ** 15}:${"0".repeat(32)}` };
    await expect("TOO_OLD", () => ask("patch", { key: newKey(), body: patch, headers: misdated }));
    const keyed = { key: newKey(), headers: { "Idempotency-Key": "twice" } };
    await expect(200, () => ask("patch", { ...keyed, body: patch }));
    await expect(422, () =>
      ask("patch", { ...keyed, body: { parts: { pharmacy: VISIT.billing } } }),
    );
    for (const id of ["patch", "lock", "commit", "renew", "release", "awaitDelivery"]) {
      await expect(413, () => ask(id, { headers: { "Content-Length": `${11 << 20}` } }));
    }
    for (const id of [
      "patch",
      "lock",
      "commit",
      "renew",
      "release",
      "awaitDelivery",
      "retry",
      "get",
      "list",
      "delete",
    ]) {
      await expect(403, () => ask(id, { headers: { Origin: "http://elsewhere.example" } }));
      await expect(403, () => ask(id, { headers: { Host: "elsewhere.example" } }));
    }
    for (const id of ["versions", "retry"]) {
      await expect(400, () => ask(id, { query: "?entity=" }));
    }
  });

  it("has every method that a path takes", async () => {
    for (const path of new Set(operations.map((it) => it.path))) {
      const methods = operations.filter((it) => it.path === path).map((it) => it.method);
      const answer = await send("PUT", path);
      assertProblem(answer);
      assert.equal(answer.body.code, "METHOD_NOT_ALLOWED");
      assert.equal(answer.headers["allow"], methods.join(", ").replace("GET", "GET, HEAD"));
    }
    for (const path of ["/nowhere", "/v1/entities/{key}/steal"]) {
      const answer = await send("POST", path);
      assertProblem(answer);
      assert.equal(answer.body.code, "UNKNOWN_PATH");
    }
  });

  it("describes a node that is in no cluster, or has no room", async (t) => {
    const node = cluster.lonerUrl;
    for (const [id, body] of Object.entries({
      ...BODIES,
      status: undefined,
      readiness: undefined,
      versions: undefined,
      retry: undefined,
    })) {
      await expect(503, () => ask(id, { node, body }));
    }
    t.after(await crowdOutLoner());
    for (const [id, body] of Object.entries(BODIES)) {
      await expect(429, () => ask(id, { node, body }));
    }
    // Pages have a budget of their own, which readers who take no bytes use up.
    const session = connect(node, { settings: { initialWindowSize: 0 } });
    t.after(() => session.destroy());
    await once(session, "localSettings");
    for (const id of ["status", "metrics", "versions", "retry"]) {
      await expect(429, async () => {
        await once(
          session.request({ ":path": "/metrics" }).on("error", () => {}),
          "response",
        );
        return ask(id, { node });
      });
    }
  });

  it("describes a patch that never gets the lock", async () =>
    void (await (lockedOut ?? lockOut())));

  it("describes writes that are in flight when the majority is lost", async () => {
    await expect(504, async () => {
      await cluster.healthy();
      const key = newKey();
      const token = await lock(key);
      const others = cluster.nodes.slice(1);
      others.forEach(({ name }) => cluster.signal(name, "SIGSTOP"));
      try {
        const [committed, patched] = await Promise.all([
          commit(key, token),
          ask("patch", { key: newKey(), body: patch }),
        ]);
        await expect(200, () => ask("status"));
        await expect(504, () => ask("retry"));
        return committed.status === 504 ? patched : committed;
      } finally {
        others.forEach(({ name }) => cluster.signal(name, "SIGCONT"));
      }
    });
    await cluster.healthy();
  });
});
