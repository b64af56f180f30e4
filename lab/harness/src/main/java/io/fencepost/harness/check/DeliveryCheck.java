package io.fencepost.harness.check;

import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.check.StoreContents.Applied;
import io.fencepost.harness.check.StoreContents.Held;
import io.fencepost.harness.workload.Stay;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares one entity's writes with what the databases applied. A write is recognised by its bytes,
 * which are unique, so this also settles which unknown writes took effect, and with what token.
 */
final class DeliveryCheck {
  private final int entity;
  private final List<String> databases;
  private final Findings findings;
  private final Long2ObjectMap<Write> writesByPart = new Long2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Held> expected = new Int2ObjectArrayMap<>();
  private final Int2LongMap lastTokenTold = new Int2LongArrayMap();
  private final int databaseWithBeds;
  private Stay lastStay = Stay.NOWHERE;
  private long lastTiedMicros;

  DeliveryCheck(int entity, List<String> databases, int databaseWithBeds, Findings findings) {
    this.databaseWithBeds = databaseWithBeds;
    this.entity = entity;
    this.databases = databases;
    this.findings = findings;
  }

  void run(List<Write> writes, List<Applied> applied, List<Held> held) {
    for (Write write : writes) {
      for (int i = 0; i < write.targets.length; i++) {
        writesByPart.put(RecordDigest.term(write.targets[i], write.sentHashes[i]), write);
      }
    }
    for (Applied entry : applied) {
      Write write = writesByPart.get(RecordDigest.term(entry.database(), entry.sentHash()));
      checkOrder(entry, write);
      match(entry, write);
    }
    writes.forEach(this::checkOutcome);
    checkHeld(held);
  }

  private void checkOrder(Applied entry, @Nullable Write write) {
    Held before = expected.getOrDefault(entry.database(), Held.nothing(entry.database()));
    if (entry.token() == Ledger.NO_TOKEN) {
      checkOrderAsTold(entry, write);
    } else if (entry.token() <= before.token() || entry.previous() != before.token()) {
      report(
          Rule.OUT_OF_ORDER,
          entry.database(),
          "held token " + before.token() + " and applied",
          entry);
    }
    expected.put(
        entry.database(),
        before.after(
            entry,
            write == null ? entry.sentHash() : write.valueHashes[write.indexOf(entry.database())]));
  }

  private void checkOrderAsTold(Applied entry, @Nullable Write write) {
    if (write != null && write.token != 0) {
      long before = lastTokenTold.put(entry.database(), write.token);
      if (write.token <= before) {
        report(Rule.OUT_OF_ORDER, entry.database(), "held token " + before + " and applied", write);
      }
    }
  }

  private void match(Applied entry, @Nullable Write write) {
    int database = entry.database();
    if (write == null) {
      report(Rule.NEVER_SENT, database, "applied a part or events that nobody sent it", entry);
      return;
    }
    int target = write.indexOf(database);
    if (write.appliedMicros[target] != 0) {
      report(Rule.APPLIED_TWICE, database, "applied a write again", write, entry);
      return;
    }
    write.appliedMicros[target] = entry.appliedMicros();
    entry.recordAcknowledged(write.acknowledgedMicros());
    if (database == databaseWithBeds) {
      noteTie(entry, write.operation.stay());
    }
    if (entry.token() == Ledger.NO_TOKEN) {
      return;
    }
    if (write.token == 0) {
      write.token = entry.token();
    } else if (write.token != entry.token()) {
      report(Rule.WRONG_TOKEN, database, "applied a write under another token", write, entry);
    }
  }

  private void noteTie(Applied entry, Stay stay) {
    if (!stay.equals(lastStay)) {
      lastStay = stay;
      lastTiedMicros = entry.appliedMicros();
    } else if (lastTiedMicros <= entry.acknowledgedMicros()) {
      entry.recordUntied();
    }
  }

  private void checkOutcome(Write write) {
    if (!write.tookEffect()) {
      return;
    }
    Outcome outcome = write.operation.outcome();
    for (int i = 0; i < write.targets.length; i++) {
      boolean isThere = write.appliedMicros[i] != 0;
      if (outcome == Outcome.SUCCEEDED && !isThere) {
        report(Rule.MISSING_WRITE, write.targets[i], "lacks an acknowledged write", write);
      } else if (outcome == Outcome.UNKNOWN && !isThere) {
        report(Rule.PARTIAL_WRITE, write.targets[i], "lacks a write that others have", write);
      } else if (outcome != Outcome.SUCCEEDED && outcome != Outcome.UNKNOWN && isThere) {
        report(
            Rule.REFUSED_WRITE_APPLIED, write.targets[i], "has a write that was not saved", write);
      }
    }
  }

  private void checkHeld(List<Held> held) {
    for (Held actual : held) {
      Held sum = expected.remove(actual.database());
      if (sum == null || !actual.agreesWith(sum)) {
        reportDisagreement(actual, sum == null ? Held.nothing(actual.database()) : sum);
      }
    }
    expected.values().forEach(sum -> reportDisagreement(Held.nothing(sum.database()), sum));
  }

  private void reportDisagreement(Held actual, Held sum) {
    report(
        Rule.STORE_DISAGREES,
        actual.database(),
        "does not hold what its own history adds up to",
        "holds: " + actual,
        "history: " + sum);
  }

  private void report(Rule rule, int database, String problem, Object... evidence) {
    findings.add(rule, entity, databases.get(database) + " " + problem, evidence);
  }
}
