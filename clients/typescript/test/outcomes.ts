import assert from "node:assert/strict";
import { describe, it, mock } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { UnknownOutcomeError, UnknownPartError } from "@fencepost/client";
import { assertRefused, connect, direct, newKey } from "./support/clients.js";
import { visit, VISIT, visitsOf } from "./support/clients.js";
import { cluster } from "./support/cluster.js";
import { BAD_GATEWAY, hasCode, isSuccess, Proxies, type Rule } from "./support/proxy.js";
import { latch, never, until } from "./support/wait.js";

/** Nothing listens on it. */
const NOBODY = "http://127.0.0.1:2";

const PONG = Buffer.from("HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\nok\n");

const isWrite = (kind: string) => kind === "commit" || kind === "patch";

/** Lets a write be saved, spoils the answer that says so, and treats later writes by `then`. */
function spoilFirstSuccess(spoil: (answer: Buffer) => Promise<Buffer | void>, then?: Rule): Rule {
  let spoiled = false;
  return async (request) => {
    if (isWrite(request.kind) && spoiled && then) {
      return then(request);
    }
    const answer = await request.forward();
    if (!isWrite(request.kind) || spoiled || !isSuccess(answer)) {
      return answer;
    }
    spoiled = true;
    return spoil(answer);
  };
}

const hangUp = async () => {};

const SPOILERS = {
  "is cut off": hangUp,
  "is lost in silence": never,
  "stops halfway": async (answer: Buffer) => answer.subarray(0, -5),
  "becomes a gateway's error": async () => BAD_GATEWAY,
  "becomes a gateway's success": async () => Buffer.from(`${BAD_GATEWAY}`.replace("502", "200")),
};

function refusal(status: number, body: object): Buffer {
  const json = JSON.stringify(body);
  const head = `HTTP/1.1 ${status} X\r\ncontent-type: application/json\r\ncontent-length: ${json.length}`;
  return Buffer.from(`${head}\r\n\r\n${json}`);
}

function always(status: number, body: object): Rule {
  return async (request) => (request.kind === "patch" ? refusal(status, body) : request.forward());
}

describe("outcomes", { concurrency: true }, () => {
  it("shows no unknown part of a patch as absent", async (t) => {
    const only = ["a", "absent", "away"];
    const answer = { version: 1, parts: { a: 1 }, only, unknown_parts: ["away"] };
    const client = connect((await Proxies.start(t, always(200, answer))).urls);
    const result = await client.patch(newKey(), VISIT, { only: [...only, "leftOut"] as never });
    const parts = result.parts as Record<string, unknown>;

    assert.deepEqual([parts["a"], parts["absent"]], [1, undefined]);
    assert.throws(() => parts["away"], UnknownPartError);
    assert.throws(() => parts["leftOut"], UnknownPartError);
  });

  it("does not call a forbidden patch refused if its key may have been saved", async (t) => {
    const answer = { outcome: "refused", code: "FORBIDDEN", detail: "It may not write." };
    const client = connect((await Proxies.start(t, always(403, answer))).urls);

    await assertRefused(client.patch(newKey(), VISIT), "FORBIDDEN");
    await assert.rejects(
      client.patch(newKey(), VISIT, { idempotencyKey: "mine" }),
      UnknownOutcomeError,
    );
  });

  it("names the actor in each read, lock and write", async (t) => {
    const named: string[] = [];
    const proxies = await Proxies.start(t, (request) => {
      if (/fencepost-actor: Zo[^\r]/i.test(request.head)) {
        named.push(request.kind);
      }
      return request.forward();
    });
    const [client, key, options] = [connect(proxies.urls), newKey(), { actor: "Zoë 🏥" }];
    await client.update(key, visit, options);
    await client.patch(key, VISIT, options);
    await client.get(key, options);

    assert.deepEqual([...new Set(named)], ["lock", "commit", "patch", "read"]);
    await assert.rejects(client.get(key, { actor: "a\nb" }), TypeError);
  });

  it("fails an update at once that reads a hidden part", async (t) => {
    const hidden = { unknown_parts: ["billing"], hidden_parts: ["billing"] };
    const body = JSON.stringify({ token: 1, lease_ms: 2_000, version: 1, parts: {}, ...hidden });
    const grant = Buffer.from(`HTTP/1.1 200 OK\r\ncontent-length: ${body.length}\r\n\r\n${body}`);
    const proxies = await Proxies.start(t, async (it) =>
      it.kind === "lock" ? grant : it.forward(),
    );

    await assert.rejects(connect(proxies.urls).update(newKey(), visit), UnknownPartError);
  });

  it("settles a patch whose answer is lost while shards differ in their time", async (t) => {
    const [ahead, key] = [newKey(), newKey()];
    const body = JSON.stringify({ version: 1, parts: {}, log_time_ms: 10 ** 14 });
    const ofLaterShard = `HTTP/1.1 200 OK\r\ncontent-length: ${body.length}\r\n\r\n${body}`;
    let isAhead = false;
    let losses = 0;
    const proxies = await Proxies.start(t, async (request) => {
      const isDated = request.kind === "patch" && !/if-match/i.test(request.head);
      if (isDated && isAhead) {
        return Buffer.from(ofLaterShard);
      }
      const answer = await request.forward();
      return isDated && losses-- > 0 ? undefined : answer;
    });
    const client = connect(proxies.urls);
    for (const lost of [0, 0, 1]) {
      isAhead = true;
      await client.patch(ahead, VISIT);
      [isAhead, losses] = [false, lost];
      await client.patch(key, VISIT);
    }

    assert.equal(await visitsOf(key), 3);
  });

  for (const [what, spoil] of Object.entries(SPOILERS)) {
    it(`saves an update once when its answer ${what}`, async (t) => {
      const key = newKey();
      const proxies = await Proxies.start(t, spoilFirstSuccess(spoil));
      const decide = mock.fn(visit);
      const { version } = await connect(proxies.urls, { silenceMs: 500, leaseMs: 3_000 }).update(
        key,
        decide,
      );

      assert.equal(await visitsOf(key), 1, "it was not saved once");
      assert.equal((await direct.get(key)).version, version);
      assert.ok(decide.mock.callCount() <= 1 + proxies.fenced, "it ran again without a refusal");
    });

    it(`saves a patch once when its answer ${what}`, async (t) => {
      const key = newKey();
      const proxies = await Proxies.start(t, spoilFirstSuccess(spoil));
      const { parts } = await connect(proxies.urls, { silenceMs: 500 }).patch(key, VISIT);

      assert.equal(await visitsOf(key), 1, "it was not saved once");
      assert.deepEqual(parts, { billing: { visits: 1 } });
    });
  }

  for (const kind of ["update", "patch"]) {
    it(`keeps a saved ${kind} unknown, though a node refuses its later copies`, async (t) => {
      const key = newKey();
      const abort = new AbortController();
      let refusals = 0;
      const refuse: Rule = async (request) => {
        const answer = await request.forward(cluster.lonerUrl);
        if (hasCode(answer, "NO_QUORUM") && ++refusals === 3) {
          // Between two copies, so that only the first one's fate is open.
          setTimeout(() => abort.abort("enough"), 20);
        }
        return answer;
      };
      const client = connect((await Proxies.start(t, spoilFirstSuccess(hangUp, refuse))).urls);
      const options = { signal: abort.signal };
      const call =
        kind === "update" ? client.update(key, visit, options) : client.patch(key, VISIT, options);

      const error: unknown = await call.catch((thrown) => thrown);
      assert.ok(error instanceof UnknownOutcomeError, `a saved write was not unknown: ${error}`);
      assert.equal(error.cause, "enough");
      assert.equal(await visitsOf(key), 1);
    });
  }

  it("is not settled by a refusal of one copy as invalid", async (t) => {
    const key = newKey();
    let refusals = 0;
    const refuse: Rule = async (request) =>
      refusals++ < 2 ? request.forwardDamaged() : request.forward();
    const proxies = await Proxies.start(t, spoilFirstSuccess(hangUp, refuse));

    await connect(proxies.urls)
      .update(key, visit)
      .catch((error) => assert.fail(`a saved write failed: ${error}`));
    assert.equal(await visitsOf(key), 1);
  });

  it("runs again once a lost commit is fenced, and its late copy does nothing", async (t) => {
    const key = newKey();
    const [lost, overtaken] = [latch(), latch()];
    const proxies = await Proxies.start(t, async (request) => {
      if (request.kind === "commit" && request.index === 0) {
        return lost.open();
      }
      await (request.kind === "commit" ? overtaken.opened : undefined);
      return request.forward();
    });
    const call = connect(proxies.urls, { leaseMs: 1_000 }).update(key, visit);
    await lost.opened;
    await direct.update(key, visit);
    overtaken.open();
    await call;

    const first = proxies.exchanges.find(({ kind }) => kind === "commit")!;
    await until("the late copy is fenced", async () =>
      hasCode(await first.deliverLate(), "FENCED"),
    );
    assert.equal(await visitsOf(key), 2);
  });

  it("calls a write unknown at its deadline, and it may be saved later", async (t) => {
    const key = newKey();
    const proxies = await Proxies.start(t, never);
    const abort = new AbortController();
    const client = connect(proxies.urls);
    await assert.rejects(client.patch(newKey(), VISIT, { timeoutMs: 1_000 }), UnknownOutcomeError);

    const call = client.patch(key, VISIT, { signal: abort.signal, idempotencyKey: key });
    const held = await until("it has left", () =>
      proxies.exchanges.find(({ head }) => head.includes(key)),
    );
    abort.abort();
    await assert.rejects(call, UnknownOutcomeError);
    await until("it is saved", async () => isSuccess(await held.deliverLate()));
    await direct.patch(key, VISIT, { idempotencyKey: key });
    assert.equal(await visitsOf(key), 1);
  });

  it("does not call the repeat of a saved patch refused", async () => {
    const key = newKey();
    await direct.patch(key, VISIT, { idempotencyKey: key });
    const repeat = connect([NOBODY]).patch(key, VISIT, { idempotencyKey: key, timeoutMs: 100 });
    await assert.rejects(repeat, UnknownOutcomeError);
  });

  it("is settled by the refusal that a patch's receipt keeps", async (t) => {
    const proxies = await Proxies.start(t, async (request) => {
      const answer = await request.forward();
      return request.index === 0 ? undefined : answer;
    });
    const call = connect(proxies.urls).patch(newKey(), VISIT, { ifVersion: 7 });
    await assertRefused(call, "PRECONDITION_FAILED");
  });

  it("never repeats a patch that has no key", async (t) => {
    const proxies = await Proxies.start(t, hangUp);
    const call = connect([NOBODY, ...proxies.urls]).patch(newKey(), VISIT, {
      idempotencyKey: false,
    });
    await assert.rejects(call, UnknownOutcomeError);
    assert.equal(proxies.count("patch"), 1);
  });

  it("refuses a write that reached no node", async () => {
    // Time runs out in a pause, or else in an attempt to connect, of which nothing is known.
    const error = await until("time runs out between two attempts", async () => {
      const thrown = await connect([NOBODY])
        .patch("a", VISIT, { timeoutMs: 500 })
        .catch((e) => e);
      return thrown.code === "NO_QUORUM" && thrown;
    });
    assert.match(error.message, /127.0.0.1:2: connect ECONNREFUSED/);
  });

  it("finds the one node that serves, among dead, mute and lost ones", async (t) => {
    const key = newKey();
    const mute = await Proxies.start(t, never, [cluster.urls[0]]);
    const nodes = [NOBODY, ...mute.urls, cluster.lonerUrl, cluster.urls[1]];
    const clients = Array.from({ length: 8 }, () =>
      connect(nodes, { silenceMs: 500, leaseMs: 3_000 }),
    );
    await Promise.all(
      clients.map((client, i) => (i % 2 ? client.update(key, visit) : client.patch(key, VISIT))),
    );
    assert.equal(await visitsOf(key), 8);
  });

  it("keeps its place in line for as long as the node answers pings", async (t) => {
    let answeredPings = 0;
    const proxies = await Proxies.start(t, async (request) => {
      if (request.kind === "ping") {
        answeredPings++;
        // At once, since a starved node's answer could rightly be taken for silence.
        return PONG;
      }
      return never();
    });
    const abort = new AbortController();
    const call = connect(proxies.urls, { silenceMs: 1_000 }).update(newKey(), visit, {
      signal: abort.signal,
    });
    await until("three times the silence has passed", () => answeredPings > 12);
    const inLine = proxies.exchanges.filter(
      ({ kind, body }) => kind === "lock" && !body.includes('"wait_ms":0'),
    );
    abort.abort();
    await assertRefused(call, "ABORTED");
    assert.equal(inLine.length, 1);
  });

  it("goes to the back of the line when it is short of time, under the same name", async (t) => {
    const timedOut = refusal(409, { outcome: "refused", code: "LOCK_TIMEOUT" });
    const proxies = await Proxies.start(t, async (request) => {
      if (request.kind === "lock" && request.index === 1) {
        return sleep(10_000, timedOut);
      }
      return request.forward();
    });
    const client = connect(proxies.urls, { silenceMs: 60_000, timeoutMs: 20_000, leaseMs: 5_000 });
    await client.update(newKey(), () => sleep(5_000, {}));
    assert.ok((await client.update(newKey(), visit)).changed);

    const locks = proxies.exchanges.filter(({ kind }) => kind === "lock");
    const names = new Set(locks.map(({ head }) => /fencepost-client: (.+)/i.exec(head)?.[1]));
    assert.ok(JSON.parse(locks[1]?.body ?? "").wait_ms <= 15_000);
    assert.ok(names.size === 1 && !names.has(undefined));
  });

  it("leaves a frozen node though no single call outlasts the silence", async (t) => {
    const frozen = await Proxies.start(t, never);
    const nodes = [frozen.urls[0] as string, cluster.urls[0] as string];
    const isServed = (client: typeof direct) => () =>
      client.get(newKey(), { timeoutMs: 700 }).then(Boolean, () => false);
    const clients = Array.from({ length: 12 }, () => connect(nodes, { silenceMs: 1_000 }));
    await Promise.all(clients.map((client) => until("it is served", isServed(client))));
  });

  it("keeps a patch's first copy in line while later ones are sent", async (t) => {
    const key = newKey();
    const proxies: Proxies = await Proxies.start(t, async (request) => {
      if (request.kind === "ping") {
        return PONG;
      }
      await until("three copies are out", () => proxies.count("patch") >= 3);
      return request.index === 0 ? request.forward() : never();
    });
    await connect(proxies.urls, { silenceMs: 1_000 }).patch(key, VISIT);
    assert.equal(await visitsOf(key), 1);
  });

  it("gets the lock though the answer to its request was lost in silence", async (t) => {
    const key = newKey();
    const proxies = await Proxies.start(t, async (request) => {
      const answer = await request.forward();
      return request.kind === "lock" && request.index === 0 ? never() : answer;
    });
    await connect(proxies.urls, { silenceMs: 500, leaseMs: 1_000 }).update(key, visit);
    assert.equal(await visitsOf(key), 1);
  });
});

describe("a suspended machine", () => {
  it("does not repeat a patch whose key the nodes may have forgotten", async (t) => {
    const tomorrow = Date.now() + 24 * 3_600_000;
    const proxies = await Proxies.start(
      t,
      async () => void t.mock.method(Date, "now", () => tomorrow),
    );
    await assert.rejects(connect(proxies.urls).patch(newKey(), VISIT), UnknownOutcomeError);
    assert.equal(proxies.count("patch"), 1);
  });
});
