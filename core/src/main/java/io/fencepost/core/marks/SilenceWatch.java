package io.fencepost.core.marks;

import io.fencepost.core.state.Lineage;
import io.fencepost.protocol.LineageNote;

/**
 * Logs when a database stops taking the shard's marks, and when it takes them again. Its mark says
 * nothing of a disk that was copied in between, and the copy must know that.
 */
final class SilenceWatch {
  /** A power cut may reach a database a moment before the nodes, and must not count. */
  private static final long PATIENCE_NANOS = 1_500_000_000;

  private final int database;
  private final MarkLog log;
  private boolean isSilent;
  private boolean isOwed;
  private long owedSinceNanos;

  SilenceWatch(int database, Lineage lineage, MarkLog log) {
    this.database = database;
    this.log = log;
    isSilent = lineage.isSilent(database);
  }

  /** To be called every few milliseconds while the database lacks a mark that is due. */
  void isBehind(long nowNanos) {
    if (!isOwed) {
      isOwed = true;
      owedSinceNanos = nowNanos;
    } else if (!isSilent && nowNanos - owedSinceNanos >= PATIENCE_NANOS) {
      isSilent = true;
      log.add(LineageNote.newBuilder().addFellSilent(database).build());
    }
  }

  void keptUp() {
    isOwed = false;
    if (isSilent) {
      isSilent = false;
      log.add(LineageNote.newBuilder().addSilentNoMore(database).build());
    }
  }
}
