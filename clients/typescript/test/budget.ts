import assert from "node:assert/strict";
import { describe, it, type TestContext } from "node:test";
import { setImmediate } from "node:timers/promises";

/** The package does not export these. */
const internal = (name: string) => import(new URL(`../../dist/${name}.js`, import.meta.url).href);
const { RetryBudget } = (await internal("budget")) as typeof import("../dist/budget.js");
const { Router } = (await internal("router")) as typeof import("../dist/router.js");
const { Link } = (await internal("link")) as typeof import("../dist/link.js");
const { Scope } = (await internal("scope")) as typeof import("../dist/scope.js");

function begin(test: TestContext) {
  const call = Scope.begin(600_000);
  test.after(() => call.end());
  return call;
}

function crowd(test: TestContext) {
  const ticks: (() => void)[] = [];
  const budget = new RetryBudget((tick) => void ticks.push(tick));
  const sent: number[] = [];
  const ask = (number: number) => void budget.wait(begin(test)).then(() => sent.push(number));
  for (let number = 0; number < 100; number++) {
    ask(number);
  }
  return { budget, ask, tick: () => ticks.pop()!(), sent: () => setImmediate(sent) };
}

describe("the retry budget", () => {
  it("lets one call ask for each tick while all are turned away", async (t) => {
    const { ask, tick, sent } = crowd(t);
    for (let number = 100; number < 110; number++) {
      tick();
      ask(number);
    }
    assert.equal((await sent()).length, 8 + 10);
  });

  it("sends a little more than is served, the newest first", async (t) => {
    const { budget, sent } = crowd(t);
    for (let served = 0; served < 16; served++) {
      budget.served();
    }
    assert.equal((await sent()).length, 8 + 18);
    assert.equal((await sent())[8], 99);
  });

  it("is not held up for long by calls that get no answer", async (t) => {
    const { tick, sent } = crowd(t);
    for (let ticks = 0; ticks < 7; ticks++) {
      tick();
    }
    assert.equal((await sent()).length, 100);
  });

  for (const [kind, copies, outcome] of [
    ["unsent", 3, /No leader answered/],
    ["lost", 5, /No leader said which/],
  ] as const) {
    it(`sees ${copies} copies of a patch that are ${kind}, when it is spent`, async (t) => {
      const call = begin(t);
      t.mock.method(RetryBudget.prototype, "wait", async () => call.end());
      let sent = 0;
      t.mock.method(Link.prototype, "send", async () => {
        if (++sent === 5) {
          call.end();
        }
        return { kind, trouble: "none" };
      });
      const nextCopy = () => ({ method: "PATCH", path: "/" }) as const;
      const patch = { kind: "patch", nextCopy, read: () => true } as const;

      await assert.rejects(new Router(["unused"], 60_000).send(patch, call), outcome);
      assert.equal(sent, copies);
    });
  }
});
