package io.fencepost.harness.check;

import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Draws;
import io.fencepost.protocol.RunningHash;

/** An operation that sent a write: what it sent, drawn again, and where that turned up. */
final class Write {
  final Operation operation;
  final int[] targets;
  final long[] valueHashes;

  /** For each target, of its part and its events together. */
  final long[] sentHashes;

  /** For each target, or 0 if it is not there. */
  final long[] appliedMicros;

  /** What the caller was told, or else what the databases say; 0 if neither knows. */
  long token;

  Write(Operation operation, Draws draws) {
    this.operation = operation;
    this.token = operation.token();
    this.targets = draws.targets(operation.id(), operation.entity());
    this.valueHashes = new long[targets.length];
    this.sentHashes = new long[targets.length];
    this.appliedMicros = new long[targets.length];
    for (int i = 0; i < targets.length; i++) {
      byte[] part =
          draws.part(
              operation.id(),
              operation.run(),
              operation.versionShown(),
              targets[i],
              operation.stay());
      valueHashes[i] = RunningHash.ofValue(UnsafeByteOperations.unsafeWrap(part));
      long eventsHash = 0;
      for (byte[] event : draws.events(operation.id(), operation.run(), targets, targets[i])) {
        eventsHash =
            RunningHash.withEvent(
                eventsHash, Draws.EVENT_TYPE, UnsafeByteOperations.unsafeWrap(event));
      }
      sentHashes[i] = valueHashes[i] + eventsHash;
    }
  }

  int indexOf(int database) {
    int index = 0;
    while (targets[index] != database) {
      index++;
    }
    return index;
  }

  /** Acknowledged, or in some database, whatever its caller was told. */
  boolean tookEffect() {
    for (long micros : appliedMicros) {
      if (micros != 0) {
        return true;
      }
    }
    return operation.outcome() == Outcome.SUCCEEDED;
  }

  long acknowledgedMicros() {
    return operation.outcome() == Outcome.SUCCEEDED ? operation.endedMicros() : 0;
  }

  @Override
  public String toString() {
    return operation + (token == operation.token() ? "" : "; applied with token " + token);
  }
}
