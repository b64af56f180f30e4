package io.fencepost.node.status;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The document at {@code /v1/status}.
 *
 * @param format the stored format that the cluster has reached, and may use
 * @param complete whether a leader answered for every key. If not, the true lag may be higher
 * @param unanswered the nodes that did not answer
 * @param alarms what needs an operator now
 * @param warnings what will, if it goes on
 * @param backupAgeMs since the last whole backup began. Absent if no node knows of one
 */
public record ClusterStatus(
    String clusterId,
    int format,
    boolean complete,
    List<String> unanswered,
    List<String> alarms,
    List<String> warnings,
    List<Node> nodes,
    List<Shard> shards,
    Placement placement,
    List<Database> databases,
    List<BusyEntity> busiest,
    Traffic traffic,
    @Nullable Long backupAgeMs) {

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /**
   * @param state up, waiting, catching_up or unreachable
   * @param standing active, draining, drained, leaving or gone
   * @param fitness to lead: fit, demoted, cut_from_database, slow or unknown
   * @param handicap why it is not fit, or else empty
   * @param zone empty if it names none
   * @param build empty if it is unreachable
   * @param format the newest that it reads, or 0 if it is unreachable or too old to say
   */
  public record Node(
      String name,
      String state,
      String standing,
      String fitness,
      String handicap,
      String zone,
      String address,
      String build,
      int format,
      long heapUsedBytes,
      long diskFreeBytes,
      double updatesPerSecond,
      List<Replica> replicas) {}

  /**
   * Its role is leader, follower, waiting or catching_up.
   *
   * @param lostDisks those whose lost disks it waits for: two, or one beside a disk that may be old
   * @param snapshotBytes a leader's only: what a replica that is rebuilt has to copy
   */
  public record Replica(
      int shard,
      String role,
      long term,
      long committedIndex,
      long replayedIndex,
      List<String> waitingFor,
      List<String> lostDisks,
      long targetIndex,
      long copiedBytes,
      long snapshotBytes) {}

  /**
   * It has a leader only if that node itself answered that it serves.
   *
   * @param replicas where the charter has it, starting with the node that should lead
   * @param voters by the shard's own log. During a move there is one more for a moment
   * @param suspended the replica that has no vote for now, since it was silent
   * @param databasesVersion of the list of databases that its leader goes by
   * @param longestWaitMs of those who wait for a lock now
   * @param receipts absent unless a leader has told of them
   */
  public record Shard(
      int id,
      @Nullable String leader,
      List<String> replicas,
      List<String> voters,
      List<String> learners,
      List<String> suspended,
      Range range,
      long term,
      long databasesVersion,
      long lockedEntities,
      long waiters,
      long longestWaitMs,
      @Nullable Receipts receipts) {}

  /**
   * One shard's receipts that count against a budget. Each of the two kinds has it to itself.
   *
   * @param keyedBytes of patches with an idempotency key
   * @param unkeyedBytes of other patches that return their parts
   */
  public record Receipts(long keyedBytes, long unkeyedBytes, long budgetBytes) {
    /** By the fuller kind, from 0 to 1. */
    public double shareUsed() {
      return budgetBytes == 0
          ? 0
          : Math.min(1, (double) Math.max(keyedBytes, unkeyedBytes) / budgetBytes);
    }
  }

  /** The keys whose hash is at least {@code from} and below {@code until}. */
  public record Range(long from, long until) {}

  /**
   * The placement group. While it has no leader, this is what the answering node last heard.
   *
   * @param balanced whether nothing is under way or called for. False without a leader
   */
  public record Placement(
      @Nullable String leader,
      List<String> voters,
      List<String> learners,
      List<String> suspended,
      long charterVersion,
      boolean balanced,
      List<Step> steps) {}

  /**
   * @param shard absent for the placement group itself
   * @param kind move or split
   * @param waitingFor empty if that is not known
   */
  public record Step(@Nullable Integer shard, String kind, String description, String waitingFor) {}

  /**
   * One database's apply queues, summed over the shards.
   *
   * @param state up, catching_up, down, paused, or unknown if it looks up but is not complete
   * @param complete false too, and the lag too high, while a split's halves count their backlogs
   * @param restoreAlarms one from each shard that has seen it go back in time
   * @param hasLosses whether updates are listed as lost, and no operator has accepted that yet
   * @param secondsToGo absent unless the backlog shrinks
   * @param progress how much of the backlog's peak has been delivered, from 0 to 1
   * @param budgetUsed of the fullest shard, from 0 to 1, since that one refuses first
   * @param catchUpCap backlog entries a second, or 0 for no cap
   * @param keptMs all updates that it has confirmed within this time are kept
   * @param keptBytes what those take on the node that keeps most
   * @param orderedBecause present if it gets all shards' updates in the order of their commits
   */
  public record Database(
      String name,
      String state,
      boolean complete,
      long pending,
      long pendingBytes,
      long oldestMs,
      long parked,
      List<ParkedChain> parkedChains,
      List<HoldingUpdate> holdingUpdates,
      List<RestoreAlarm> restoreAlarms,
      boolean hasLosses,
      double drainRate,
      double arrivalRate,
      @Nullable Long secondsToGo,
      double progress,
      long budgetBytes,
      double budgetUsed,
      long catchUpCap,
      long keptMs,
      long keptBytes,
      @Nullable String lastError,
      @Nullable String orderedBecause) {

    /** Whether a witness, or a write that met a gap, says that it lacks what it once confirmed. */
    public boolean wentBack() {
      return !restoreAlarms.isEmpty()
          || parkedChains.stream().anyMatch(chain -> chain.reason().equals("DATABASE_BEHIND"));
    }
  }

  /**
   * An update of an ordered database that has been locked or failing for long, and keeps its place.
   *
   * @param holds a few other entities whose updates wait
   */
  public record HoldingUpdate(
      String entity,
      long token,
      long databaseToken,
      long forMs,
      String message,
      List<String> holds) {
    /** What it holds back, to end a sentence. */
    public String whatWaits() {
      String examples = holds.isEmpty() ? "" : ", such as those of " + String.join(", ", holds);
      return "its entity's later updates and all that may be tied to them" + examples;
    }
  }

  public record ParkedChain(String entity, long token, String reason, long databaseToken) {}

  /**
   * The database once confirmed {@code token} for the entity, and later held a lower one.
   *
   * @param slot of the witness, needed only to clear the alarm
   * @param noticedMs since 1970, by the leader's wall clock
   */
  public record RestoreAlarm(
      String entity, long token, long slot, long databaseToken, long noticedMs) {}

  public record BusyEntity(String entity, int shard, String holder, long token, long waiters) {}

  /**
   * The last five seconds on the nodes that answered, estimated from a sample of the requests.
   *
   * @param turnedAwayPerSecond with BUSY or BACKLOG_FULL
   * @param lockTimeoutsPerSecond locks and patches that waited for their turn in vain
   * @param lockWait until a grant or a preview. Absent if there was none
   * @param saveWait until a commit was saved, or a patch with its wait for the lock
   * @param frequent the entities that nobody gets, and then those with the most updates
   */
  public record Traffic(
      double updatesPerSecond,
      double readsPerSecond,
      double turnedAwayPerSecond,
      double lockTimeoutsPerSecond,
      @Nullable Wait lockWait,
      @Nullable Wait saveWait,
      List<FrequentEntity> frequent) {}

  /** From when a leader read a request until it answered, so without the network. */
  public record Wait(double p50Ms, double p99Ms) {}

  /**
   * @param refusedTurnsPerSecond locks and patches that did not get it, whether or not they waited
   */
  public record FrequentEntity(
      String entity, double updatesPerSecond, double refusedTurnsPerSecond) {
    FrequentEntity plus(FrequentEntity more) {
      return new FrequentEntity(
          entity,
          updatesPerSecond + more.updatesPerSecond,
          refusedTurnsPerSecond + more.refusedTurnsPerSecond);
    }
  }

  public static ClusterStatus fromJson(String json) {
    try {
      return JSON.readValue(json, ClusterStatus.class);
    } catch (JsonProcessingException malformed) {
      throw new UncheckedIOException("The answer is not a Fencepost status.", malformed);
    }
  }

  public String toJson() {
    return toJson(this);
  }

  /** A status or any part of one, on one line. */
  public static String toJson(Object part) {
    return JSON.valueToTree(part).toString() + "\n";
  }
}
