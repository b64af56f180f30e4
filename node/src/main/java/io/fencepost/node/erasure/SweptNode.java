package io.fencepost.node.erasure;

import io.fencepost.core.state.Remnants;
import io.fencepost.protocol.Blanking;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What an erasure needs of the node's replicas, its log and its kept updates. */
public interface SweptNode {
  /** Two are equal only if they are the same opening of a replica, with no copy begun between. */
  interface Replica {
    int shard();

    /** Whether it has a state, and leads or follows. */
    boolean keepsUp();

    /** Of its tables and records. */
    Path stateFolder();

    Path logFolder();

    CompletableFuture<Remnants> remnants(Map<String, Long> deletedAt);

    Remnants.Found search(Remnants remnants, long bornFromMillis);

    /** Logs it, if this replica leads. */
    void blank(Blanking blanking);

    /** Completes once no row that has been replaced so far can be copied to a new record file. */
    CompletableFuture<Void> settleRecords();

    boolean hasRoomToRewriteTables();

    /** Completes once the tables' files lack all that has been replaced or deleted so far. */
    CompletableFuture<Void> rewriteTables();

    /** Soon replaces those record files, and deletes those that are spare. */
    void rewriteRecords(Set<Path> files);

    void snapshot();
  }

  boolean hasFailedDisk();

  List<Replica> replicas();

  /** Completes once the kept files have all that has been trimmed so far. */
  CompletableFuture<Void> writeKeptUpdates();

  /** It rises before old entries are copied to the log's newest file. */
  long logCarries();

  /** Takes a step towards a log without its files up to that one, and perhaps without spares. */
  void turnLogOver(long throughSequence, boolean dropsSpares);
}
