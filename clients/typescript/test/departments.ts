import assert from "node:assert/strict";
import { describe, it } from "node:test";
import type { AnyParts, EntityEvent } from "@fencepost/client";
import { assertRefused, connect, newKey, visit } from "./support/clients.js";
import { chargesOf, cli, cluster } from "./support/cluster.js";

const client = connect();

const charge = (cents: number): EntityEvent => ({
  database: "billing",
  type: "charge",
  value: cents,
});

describe("departments", () => {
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
    assert.deepEqual(await client.awaitDelivery(key, version, ["billing"]), {
      delivered: true,
      deliveries: [{ database: "billing", state: "applied" }],
    });
    assert.deepEqual(await chargesOf(key), [1, 2, 3, 4]);
  });

  it("are waited for by a lock, and by a write's caller", async () => {
    const key = newKey();
    const lockAfterDelivery = ["pharmacy"];
    await cli("database", "pause", "pharmacy", "--dir", cluster.directory);
    const { version } = await client.update(key, () => ({ pharmacy: "aspirin" }));
    try {
      assert.deepEqual(await client.awaitDelivery(key, version, ["pharmacy"], { timeoutMs: 200 }), {
        delivered: false,
        deliveries: [{ database: "pharmacy", state: "timed_out" }],
      });
      const early = client.update(key, () => assert.fail("It ran."), {
        lockAfterDelivery,
        timeoutMs: 1000,
      });
      assert.match((await assertRefused(early, "LOCK_TIMEOUT")).message, /pharmacy/);
    } finally {
      await cli("database", "resume", "pharmacy", "--dir", cluster.directory);
    }
    assert.ok((await client.update(key, visit, { lockAfterDelivery })).changed);
    await assertRefused(client.awaitDelivery(key, version, ["morgue"]), "UNKNOWN_DATABASE");
  });
});
