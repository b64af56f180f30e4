package io.fencepost.targets;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.TrailPage;
import io.fencepost.protocol.Write;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * What a database must do. Each has connections and time-outs of its own, so that one that hangs
 * holds up no other.
 */
public interface Target extends RowSource, AutoCloseable {
  /**
   * Offers the writes in order, without blocking the calling thread. Several calls may be in
   * flight, also from a deposed leader and for the same entities.
   *
   * <p>A write is applied only if its token is above the database's for the entity and its {@code
   * previous} equals it, atomically with the data. Every answer reflects durable state. A write
   * that is {@code first} never changes a row that has no token, if the target can see rows.
   *
   * @return one answer for each write. It fails, within a bounded time, if the database cannot be
   *     reached; any of the writes may then have been applied.
   */
  CompletableFuture<List<Answer>> apply(List<Write> writes);

  /**
   * The same for a leader, which may be frozen and deposed in the middle of the call.
   *
   * @param mayLead any thread may ask it. A target that makes several transactions of one call, or
   *     tries one again, begins none once this is false.
   */
  default CompletableFuture<List<Answer>> apply(List<Write> writes, BooleanSupplier mayLead) {
    return apply(writes);
  }

  /** The same, but it may wait a moment for other shards' writes, and then shares their fate. */
  default CompletableFuture<List<Answer>> applyWithOthers(
      List<Write> writes, BooleanSupplier mayLead) {
    return apply(writes, mayLead);
  }

  /** Likewise, for a read without values. */
  default CompletableFuture<List<HeldRow>> readTokensWithOthers(List<String> entities) {
    return read(entities, /* withValues= */ false);
  }

  /** As {@link #read}, with the runs of each entity's updates that repairs have noted as lost. */
  default CompletableFuture<List<HeldRow>> readWithLosses(
      List<String> entities, boolean withValues) {
    return read(entities, withValues);
  }

  /**
   * For each key, in order: whether a write with it may have been applied within its lifetime. A
   * database that has not kept all keys for that long says so of every one.
   */
  default CompletableFuture<List<Boolean>> mayHaveHad(List<AskedKey> keys) {
    return CompletableFuture.completedFuture(Collections.nCopies(keys.size(), true));
  }

  /**
   * The highest token of those writes whose commit has had no answer, or 0. It matters only where
   * the fence can go back without the data, to whoever offers them next through another target.
   */
  default long highestUnanswered(List<Write> writes) {
    return 0;
  }

  /** How many writes {@link #applyWithOthers} has lately gathered. */
  default double gatheredPerSecond() {
    return 0;
  }

  /**
   * The target's own reads make, alter and stamp Fencepost's tables as they need to. These do none
   * of that while the database is paused, since it may be in the middle of a restore.
   */
  default RowSource onlooker() {
    return this;
  }

  /** Ends when the onlookers' present reads have. Those may have missed a pause. */
  default CompletableFuture<?> looksUnderWay() {
    return CompletableFuture.completedFuture(true);
  }

  /** The highest token below that bound, or 0. It goes through all rows, so it may take long. */
  default CompletableFuture<Long> highestToken(long below) {
    return HighestToken.byPaging(this, below);
  }

  /** The same for a database that is not listed yet, whose fence may be another's or missing. */
  default CompletableFuture<Long> highestEarlierToken(long below) {
    return highestToken(below);
  }

  /** Whether the fence bears the stamp of a database that the owner's cluster has removed. */
  default CompletableFuture<Boolean> wasOwn() {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * The next entities that a department's own {@code keys} statement lists. Its order is not the
   * fence's, so for such a database {@link #page} lists only the entities that have a token.
   */
  default CompletableFuture<List<String>> ownKeys(String after, int most) {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * The entities that would end the next full pages of that many rows, found more cheaply than by
   * {@link #page}. They are only hints, and a target may give none.
   */
  default CompletableFuture<List<String>> landmarks(String after, int apart, int most) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** Of a history database: that entity's next updates. */
  default CompletableFuture<TrailPage> history(String entity, long afterToken) {
    return CompletableFuture.failedFuture(new IllegalStateException("It keeps no history."));
  }

  /** Whether a mapped table has a row whose key is NULL, which no page can list. */
  default CompletableFuture<Boolean> hasRowWithoutKey() {
    return CompletableFuture.completedFuture(false);
  }

  /** Whether it has any row or token, whoever wrote it. It makes no table. */
  default CompletableFuture<Boolean> holdsAnything() {
    return page("", 1, /* withValues= */ false).thenApply(rows -> !rows.isEmpty());
  }

  /** Whether a value that was read back is what writing that part leaves. Either may be empty. */
  default boolean matches(ByteString part, ByteString held) {
    return part.equals(held);
  }

  /** The value that was read, with the key of each child row spelled as that part has it. */
  default ByteString spelledAs(ByteString part, ByteString held) {
    return held;
  }

  /** Why it is sure to reject that part, by what it knows without asking. It quotes no data. */
  default Optional<String> objectionTo(ByteString part) {
    return Optional.empty();
  }

  /**
   * Renews what {@link #objectionTo} goes by, which otherwise lapses within seconds. It only reads.
   */
  default CompletableFuture<?> learnColumns() {
    return CompletableFuture.allOf();
  }

  /** Makes those of Fencepost's own tables that are missing, even if they once held tokens. */
  default CompletableFuture<?> createTables() {
    return CompletableFuture.allOf();
  }

  /** Those of a mapped table's columns that are not NULL in every row. */
  default CompletableFuture<List<String>> columnsInUse(List<String> columns) {
    return CompletableFuture.completedFuture(List.of());
  }

  /** The same for every address that leads to a mapped table just now. Otherwise "". */
  default CompletableFuture<String> placeOfRows() {
    return CompletableFuture.completedFuture("");
  }

  /** Which server it has been within the last second. Empty unless that can prove a fail-over. */
  default CompletableFuture<Optional<ServerEpoch>> epoch() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Later calls go to whichever server the address leads to now. It does not wait. */
  default void followAddress() {}

  /** Only a target that logs in with a password makes use of it. */
  default LoginTurn loginTurn() {
    return new LoginTurn();
  }

  /** Why it last asked for its updates in the order of their commits, or else "". */
  default String whyOrdered() {
    return "";
  }

  /** Tests whatever deliveries depend on, and changes no data. It reports failure as a finding. */
  CompletableFuture<List<Finding>> check();

  /** Whether deliveries would take the fence for their own. It changes nothing, and may wait. */
  default List<Finding> checkOwner() {
    return List.of();
  }

  /**
   * Stamps the fence as this database's, whoever had it. It may wait.
   *
   * @throws IllegalStateException if updates could then be taken for ones that the fence has seen
   */
  default void takeOver() {}

  /**
   * For a database that every shard has paused. Waits for the writes that are under way, whoever
   * sent them. Then no target applies any but restores until its owner {@link
   * FenceOwner#isResumed}. It fails with {@link FenceInUse} if some write does not end.
   */
  default CompletableFuture<?> markPause() {
    return CompletableFuture.allOf();
  }

  /** The marks that this cluster's shards have left here. It changes nothing. */
  default CompletableFuture<List<ShardMark>> marks() {
    return CompletableFuture.completedFuture(List.of());
  }

  /**
   * Follows {@link MarkRule}, and returns this cluster's marks once that is durable. If the change
   * has a {@code seen}, other shards' may be left out. Only a cluster's own target can do it.
   *
   * @param beforeDelivery whether a batch waits for it. It then stamps the fence, or fails, as that
   *     batch would. Otherwise a fence that would refuse the batch is only read.
   */
  default CompletableFuture<List<ShardMark>> mark(MarkChange change, boolean beforeDelivery) {
    return CompletableFuture.failedFuture(new NotStamped());
  }

  /** Whether the latest {@link #mark} to end was refused for another cluster's stamp. */
  default boolean markMetAnothersStamp() {
    return false;
  }

  @Override
  void close();
}
