package io.fencepost.harness.check;

import io.fencepost.harness.check.HighWater.Mark;
import io.fencepost.harness.workload.TrafficStream.Op;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks that one entity's tokens never repeat, rise in real time, and fence their elders. */
final class TokenCheck {
  private record Holder(long token, Operation operation, boolean tookEffect) {
    /** When the token had surely been given out, or 0 if the caller never heard. */
    long knownMicros() {
      if (operation.op() == Op.UPDATE) {
        return operation.shownMicros();
      }
      return operation.isSavedWrite() ? operation.endedMicros() : 0;
    }

    @Override
    public String toString() {
      return "token " + token + ": " + operation;
    }
  }

  private final int entity;
  private final long skewMicros;
  private final Findings findings;

  TokenCheck(int entity, long skewMicros, Findings findings) {
    this.entity = entity;
    this.skewMicros = skewMicros;
    this.findings = findings;
  }

  void run(List<Operation> operations, List<Write> writes) {
    List<Holder> holders = holders(operations, writes);
    List<Mark> marks = new ArrayList<>();
    for (int i = 0; i < holders.size(); i++) {
      Holder holder = holders.get(i);
      if (i > 0 && holders.get(i - 1).token() == holder.token()) {
        findings.add(
            Rule.TOKEN_REPEATED, entity, "two callers got one token", holders.get(i - 1), holder);
      }
      if (holder.knownMicros() != 0) {
        marks.add(new Mark(holder.knownMicros(), holder.token(), holder));
      }
    }
    HighWater given = new HighWater(marks);
    holders.forEach(holder -> checkRising(holder, given));
  }

  private void checkRising(Holder holder, HighWater given) {
    Operation operation = holder.operation();
    Mark earlier = given.above(holder.token(), operation.beganMicros() - skewMicros);
    if (earlier != null) {
      findings.add(
          Rule.TOKEN_FELL, entity, "a later caller got a lower token", earlier.witness(), holder);
      return;
    }
    Mark successor = given.above(holder.token(), operation.sentMicros() - skewMicros);
    if (successor != null && holder.tookEffect()) {
      findings.add(
          Rule.NOT_FENCED,
          entity,
          "a commit was saved though its lock had passed on before it was sent",
          holder,
          successor.witness());
    }
  }

  private static List<Holder> holders(List<Operation> operations, List<Write> writes) {
    List<Holder> holders = new ArrayList<>();
    for (Write write : writes) {
      if (write.token != 0) {
        holders.add(new Holder(write.token, write.operation, write.tookEffect()));
      }
    }
    for (Operation operation : operations) {
      if (operation.token() != 0 && operation.sentMicros() == 0) {
        holders.add(new Holder(operation.token(), operation, false));
      }
    }
    holders.sort(Comparator.comparingLong(Holder::token));
    return holders;
  }
}
