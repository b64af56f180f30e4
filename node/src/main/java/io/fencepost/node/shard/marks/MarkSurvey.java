package io.fencepost.node.shard.marks;

import io.fencepost.core.marks.MarkReadings;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.MarksReport;
import io.fencepost.protocol.ShardMark;
import io.fencepost.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Reads the databases' marks for all the replicas of a node that ask. Any thread may call it. */
public final class MarkSurvey {
  private final MarkReadings readings = new MarkReadings();
  private final Function<Database, CompletableFuture<List<ShardMark>>> read;
  private final Executor starter;

  /**
   * @param starter begins each read, since a process's first takes a second to load its code
   */
  public MarkSurvey(Function<Database, CompletableFuture<List<ShardMark>>> read, Executor starter) {
    this.starter = starter;
    this.read = read;
  }

  /** It never waits, and so must be asked again until it is empty. */
  Optional<MarksReport> objection(
      MarkReadings.Question question, MarkReadings.Proof proof, List<Database> listed) {
    listed.stream().filter(it -> begin(it, question)).forEach(this::read);
    synchronized (this) {
      return readings.objection(question, proof, listed, System.nanoTime());
    }
  }

  /** Likewise. */
  Optional<MarksReport> objectionToVote(MarkReadings.Question question, List<Database> listed) {
    listed.stream().filter(it -> begin(it, question)).forEach(this::read);
    synchronized (this) {
      return readings.objectionToVote(question, listed, System.nanoTime());
    }
  }

  /** See {@link MarkReadings#foundElsewhere}. */
  public synchronized void foundElsewhere(
      Database database, List<ShardMark> marks, long beganNanos) {
    readings.foundElsewhere(database, marks, beganNanos, System.nanoTime());
  }

  synchronized Position furthest(MarkReadings.Question question, List<Database> listed) {
    return readings
        .furthest(question, listed)
        .map(mark -> new Position(mark.getTerm(), mark.getIndex()))
        .orElse(Position.NONE);
  }

  private synchronized boolean begin(Database database, MarkReadings.Question question) {
    return readings.begin(database, question.sinceNanos(), System.nanoTime());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure is noted as such.
  private void read(Database database) {
    CompletableFuture.completedFuture(database)
        .thenComposeAsync(read, starter)
        .whenComplete((marks, failure) -> ended(database, Optional.ofNullable(marks)));
  }

  private synchronized void ended(Database database, Optional<List<ShardMark>> marks) {
    readings.ended(database, marks, System.nanoTime());
  }
}
