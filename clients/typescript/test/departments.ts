import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { AnyParts, EntityEvent } from "@fencepost/client";
import { assertRefused, connect, newKey, visit } from "./support/clients.js";
import { cli, cluster } from "./support/cluster.js";
import { until } from "./support/wait.js";

const client = connect();

const charge = (cents: number): EntityEvent => ({
  database: "billing",
  type: "charge",
  value: cents,
});

async function chargesOf(key: string): Promise<number[]> {
  const history = await cli("store", "history", "--address", cluster.addressOf("billing"));
  return history
    .split("\n")
    .filter((line) => line.includes(`"entity":"${key}"`))
    .flatMap((line): { value: number }[] => JSON.parse(line).events ?? [])
    .map(({ value }) => value);
}

describe("departments", { concurrency: true }, () => {
  it("get each event once, and the record keeps none", async () => {
    const key = newKey();
    await client.update(key, (record) => ({ ...visit(record), $events: [charge(1), charge(2)] }));
    await connect<AnyParts>().update(key, () => ({ $events: [charge(3)] }));
    await assertRefused(
      client.patch(key, {}, { events: [charge(9)], ifVersion: 0 }),
      "PRECONDITION_FAILED",
    );
    await client.update(key, visit);
    const { version } = await client.patch(key, {}, { events: [charge(4)] });

    assert.deepEqual(await client.update(key, () => ({ $events: [] })), {
      version,
      changed: false,
    });
    assert.deepEqual((await client.get(key)).parts(), { billing: { visits: 2 } });
    await until("the charges have arrived", async () => (await chargesOf(key)).includes(4));
    assert.deepEqual(await chargesOf(key), [1, 2, 3, 4]);
  });
});
