import assert from "node:assert/strict";
import { describe, it } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Fencepost, RefusedError, UnknownPartError } from "@fencepost/client";
import { assertRefused, connect, direct, newKey } from "./support/clients.js";
import { visit, VISIT, visitsOf } from "./support/clients.js";
import { cluster } from "./support/cluster.js";
import { Proxies } from "./support/proxy.js";
import { latch, never, until } from "./support/wait.js";

const client = connect();

describe("calls", { concurrency: true }, () => {
  it("reads, updates and deletes parts", async () => {
    const key = newKey();
    const empty = await client.get(key);
    assert.deepEqual([empty.version, empty.parts()], [0, {}]);

    const first = await client.update(key, (record) => ({ ...visit(record), pharmacy: "aspirin" }));
    const second = await client.update(key, () => ({ pharmacy: null, billing: undefined }));
    const idle = await client.update(key, async () => ({}));

    assert.ok(first.changed && second.changed && second.version > first.version);
    assert.deepEqual(idle, { version: second.version, changed: false });
    const record = await client.get(key);
    assert.deepEqual(
      [record.version, record.parts()],
      [second.version, { billing: { visits: 1 } }],
    );
  });

  it("takes a part that was not asked for as unknown", async () => {
    const key = newKey();
    assert.deepEqual((await client.get(key, { only: [] })).only, []);
    await client.update(key, () => ({ pharmacy: "aspirin" }), { only: [] });
    await client.update(key, visit, { only: ["billing"] });

    const record = await client.get(key, { only: ["billing"] });
    assert.deepEqual(record.knownParts(), { billing: { visits: 1 } });
    assert.throws(() => record.parts(), UnknownPartError);
    await assert.rejects(client.update(key, visit, { only: ["pharmacy"] }), UnknownPartError);
    const patched = await client.patch(key, VISIT, { only: ["pharmacy"] });
    assert.deepEqual(patched.parts, { pharmacy: "aspirin" });
  });

  it("patches, on conditions, and once for a key", async () => {
    const key = newKey();
    const options = { ifVersion: 0, idempotencyKey: `admit-${key}` };
    const saved = await client.patch(key, VISIT, options);

    assert.deepEqual(saved.parts, { billing: { visits: 1 } });
    assert.deepEqual(await connect().patch(key, VISIT, options), saved);
    await assertRefused(client.patch(key, VISIT, { ifVersion: 0 }), "PRECONDITION_FAILED");
    await assertRefused(client.patch(key, VISIT, { ...options, ifVersion: 1 }), "REQUEST_REUSED");
    await client.patch(key, VISIT, { ifVersion: saved.version });
    assert.equal(await visitsOf(key), 2);
  });

  it("loses none of many updates and patches at once", async () => {
    const key = newKey();
    const results = await Promise.all(
      Array.from({ length: 40 }, (_, i) =>
        i % 2 ? client.update(key, visit) : client.patch(key, VISIT),
      ),
    );
    assert.equal(new Set(results.map(({ version }) => version)).size, 40);
    assert.equal(await visitsOf(key), 40);
  });

  it("keeps odd keys apart, and refuses those that HTTP cannot carry", async () => {
    const odd = [
      "lock",
      "a/b",
      "a//b",
      "a/./b",
      "a%2Fb",
      "a b",
      "a+b",
      "a?b#c",
      "a\\b",
      "é😀",
      "...",
    ];
    await Promise.all(odd.map((key) => client.update(key, () => ({ pharmacy: key }))));
    for (const key of odd) {
      assert.equal((await client.get(key)).part("pharmacy"), key);
    }
    for (const key of ["", ".", "..", "a/../b", "a\n", "\ud800", "k".repeat(513)]) {
      await assertRefused(client.update(key, visit), "INVALID");
      await assertRefused(client.get(key), "INVALID");
    }
  });

  it("passes on what the function threw, and frees the lock", async (t) => {
    const proxies = await Proxies.start(t, (request) => request.forward());
    // As from a call inside the function. It is not this update's own refusal.
    const thrown = new RefusedError("FENCED", "Of another entity.");
    const call = connect(proxies.urls).update(newKey(), () => Promise.reject(thrown));
    await assert.rejects(call, (error) => error === thrown);
    await until("the lock is released", () => proxies.count("release") > 0);
  });

  it("refuses a bad change, and frees the lock", async (t) => {
    const proxies = await Proxies.start(t, (request) => request.forward());
    const untyped = connect<Record<string, string>>(proxies.urls);
    await assertRefused(
      untyped.update(newKey(), () => ({ morgue: "" })),
      "UNKNOWN_DATABASE",
    );
    await assertRefused(
      untyped.update(newKey(), () => ({ billing: "x".repeat(1 << 20) })),
      "TOO_LARGE",
    );
    await until("both locks are released", () => proxies.count("release") >= 2);
  });

  it("renews the lease of a slow function", async () => {
    const key = newKey();
    const slow = async (...[record]: Parameters<typeof visit>) => {
      await sleep(3_500);
      return visit(record);
    };
    await client.update(key, slow, { leaseMs: 2_000 });
    assert.equal(await visitsOf(key), 1);
  });

  it("tells a function that its lock is lost, and runs it again only when it has ended", async (t) => {
    const key = newKey();
    const [running, overtaken] = [latch(), latch()];
    const proxies = await Proxies.start(t, async (request) => {
      await (request.kind === "renew" ? overtaken.opened : undefined);
      return request.forward();
    });
    let [runs, open] = [0, 0];
    const call = connect(proxies.urls, { leaseMs: 1_000 }).update(key, async (record, signal) => {
      assert.equal(open++, 0, "two runs overlap");
      try {
        if (runs++ === 0) {
          running.open();
          await sleep(600_000, undefined, { signal }).finally(() => sleep(300));
        }
        return visit(record);
      } finally {
        open--;
      }
    });
    await running.opened;
    await direct.update(key, visit);
    overtaken.open();

    await call;
    assert.equal(await visitsOf(key), 2);
  });

  it("ends at its deadline or its signal, though the function never does", async () => {
    const key = newKey();
    const abort = new AbortController();
    let told: AbortSignal | undefined;
    const stuck = (_: unknown, signal: AbortSignal) => {
      told = signal;
      abort.abort("the user left");
      return never();
    };
    const error = await assertRefused(
      client.update(key, stuck, { signal: abort.signal }),
      "ABORTED",
    );
    assert.equal(error.cause, "the user left");
    assert.ok(told?.aborted);
    await assertRefused(client.patch(key, VISIT, { signal: abort.signal }), "ABORTED");
    await assert.rejects(client.update(key, never, { timeoutMs: 500 }), RefusedError);
    assert.equal(await visitsOf(key), 0);
  });

  it("bounds its open calls, which may share one signal", async (t) => {
    const proxies = await Proxies.start(t, never);
    const bounded = connect(proxies.urls, { maxOpenCalls: 20 });
    const abort = new AbortController();
    const open = Array.from({ length: 20 }, () => bounded.get("a", { signal: abort.signal }));
    await assertRefused(bounded.get("a"), "BUSY");
    abort.abort();
    await Promise.all(open.map((call) => assertRefused(call, "ABORTED")));
    await assertRefused(bounded.get("a", { timeoutMs: 50 }), "NO_QUORUM");
  });

  it("connects through the dispatcher that it is given, and then only over TLS", async () => {
    const origins: string[] = [];
    const dispatcher = {
      dispatch({ origin }: { origin: string }) {
        origins.push(String(origin));
        throw new Error("No certificate here.");
      },
    };
    assert.throws(() => Fencepost.connect("a:1", { dispatcher }), TypeError);
    const abort = new AbortController();
    const call = Fencepost.connect("https://a:7400", { dispatcher }).get("a", {
      signal: abort.signal,
    });
    const refused = assertRefused(call, "ABORTED");
    await until("it has dispatched", () => origins.includes("https://a:7400"));
    abort.abort();
    await refused;
  });

  it("rejects addresses and options that cannot work", async () => {
    for (const nodes of ["", [], "a:1,,b:1", "http://a/path", "ftp://a", "http://me:secret@a"]) {
      assert.throws(() => Fencepost.connect(nodes), TypeError);
    }
    assert.throws(() => Fencepost.connect(cluster.urls, { leaseMs: 1 }), RangeError);
    await assert.rejects(client.get("a", { timeoutMs: Infinity }), RangeError);
    await assert.rejects(client.patch("a", VISIT, { idempotencyKey: " a" }), TypeError);
  });
});
