package io.fencepost.targets;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.TrailPage;
import io.fencepost.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps a database from taking another's tokens for its own. A call that finds the fence without
 * its stamp has it stamped if that is safe, and otherwise fails as in an outage.
 */
public final class OwnedTarget implements Target {
  /** Each target has two claims under way at most, and what its onlookers ask. */
  private static final Executor CLAIMS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("fence-claim-%d").setDaemon(true).build());

  private enum Standing {
    OWN(""),
    FREE(""),
    FOREIGN(
        "Its fence belongs to another database or cluster. See `fencepost database take-over --help`."),
    LOST(
        "Its fence table is missing, or an empty one stands in its place. Put it back, or see"
            + " `fencepost database create-tables --help`."),
    UNDECIDED("Its fence has no stamp yet. That waits for an answer from every shard.");

    final String refusal;

    Standing(String refusal) {
      this.refusal = refusal;
    }
  }

  private record Look(FenceState state, Standing standing) {}

  private final class Onlooker implements RowSource {
    @Override
    public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
      return asOnlooker(rows -> rows.read(entities, withValues));
    }

    @Override
    public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
      return asOnlooker(rows -> rows.page(after, mostRows, withValues));
    }

    @Override
    public CompletableFuture<List<HeldRow>> tokens(String after, int mostRows) {
      return asOnlooker(rows -> rows.tokens(after, mostRows));
    }
  }

  private final StampedTarget fence;
  private final FenceOwner owner;
  private final FenceStamp own;
  private final OwnedMarks marks;
  private final Gatherer<Write, Answer> batches;
  private final Gatherer<String, HeldRow> reads;

  /** By whether it is for an empty batch. Calls that need one at the same time share it. */
  private final Map<Boolean, CompletableFuture<Boolean>> claims = new HashMap<>();

  private final Set<CompletableFuture<?>> looks = ConcurrentHashMap.newKeySet();

  private OwnedTarget(StampedTarget fence, FenceOwner owner, FenceStamp own, Executor gathering) {
    this.fence = fence;
    this.owner = owner;
    this.own = own;
    marks = new OwnedMarks(fence, own, this::asOwner, this::passPauseIfOwn, gathering);
    batches = Gatherer.ofWrites(this::apply, gathering);
    reads =
        Gatherer.ofReads((entities, wanted) -> read(entities, /* withValues= */ false), gathering);
  }

  public static Target of(StampedTarget fence, FenceOwner owner, Executor gathering) {
    return owner
        .stamp()
        .<Target>map(own -> new OwnedTarget(fence, owner, own, gathering))
        .orElse(fence);
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    return apply(writes, () -> true);
  }

  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes, BooleanSupplier mayLead) {
    if (!writes.isEmpty()) {
      return asOwner(() -> fence.apply(writes, mayLead));
    }
    return fence
        .apply(writes)
        .exceptionallyCompose(
            failure ->
                claimAfter(failure, /* warmingUp= */ true)
                    .thenCompose(
                        claimed -> claimed ? fence.apply(writes) : completedFuture(List.of())));
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    return asOwner(() -> fence.read(entities, withValues));
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    return asOwner(() -> fence.page(after, mostRows, withValues));
  }

  @Override
  public CompletableFuture<List<HeldRow>> tokens(String after, int mostRows) {
    return asOwner(() -> fence.tokens(after, mostRows));
  }

  @Override
  public CompletableFuture<List<HeldRow>> readWithLosses(
      List<String> entities, boolean withValues) {
    return asOwner(() -> fence.readWithLosses(entities, withValues));
  }

  @Override
  public CompletableFuture<List<Boolean>> mayHaveHad(List<AskedKey> keys) {
    return asOwner(() -> fence.mayHaveHad(keys));
  }

  @Override
  public CompletableFuture<List<Answer>> applyWithOthers(
      List<Write> writes, BooleanSupplier mayLead) {
    return batches.add(writes, mayLead);
  }

  @Override
  public CompletableFuture<List<HeldRow>> readTokensWithOthers(List<String> entities) {
    return reads.add(entities, () -> true);
  }

  @Override
  public long highestUnanswered(List<Write> writes) {
    return fence.highestUnanswered(writes);
  }

  @Override
  public double gatheredPerSecond() {
    return batches.perSecond();
  }

  @Override
  public RowSource onlooker() {
    return fence.isTable() ? new Onlooker() : this;
  }

  @Override
  public CompletableFuture<?> looksUnderWay() {
    return CompletableFuture.allOf(looks.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<Long> highestToken(long below) {
    return asOwner(() -> fence.highestToken(below));
  }

  @Override
  public CompletableFuture<Long> highestEarlierToken(long below) {
    return fence.highestEarlierToken(below);
  }

  @Override
  public CompletableFuture<Boolean> wasOwn() {
    return fence
        .fenceState()
        .thenApply(state -> state.hasStamp() && isOfRemovedDatabase(state.getStamp()));
  }

  @Override
  public CompletableFuture<List<String>> columnsInUse(List<String> columns) {
    return asOwner(() -> fence.columnsInUse(columns));
  }

  @Override
  public CompletableFuture<List<String>> ownKeys(String after, int most) {
    return fence.ownKeys(after, most);
  }

  @Override
  public CompletableFuture<List<String>> landmarks(String after, int apart, int most) {
    return fence.landmarks(after, apart, most);
  }

  @Override
  public CompletableFuture<TrailPage> history(String entity, long afterToken) {
    return fence.history(entity, afterToken);
  }

  @Override
  public CompletableFuture<Boolean> hasRowWithoutKey() {
    return fence.hasRowWithoutKey();
  }

  @Override
  public CompletableFuture<Boolean> holdsAnything() {
    return fence.holdsAnything();
  }

  @Override
  public boolean matches(ByteString part, ByteString held) {
    return fence.matches(part, held);
  }

  @Override
  public ByteString spelledAs(ByteString part, ByteString held) {
    return fence.spelledAs(part, held);
  }

  @Override
  public Optional<String> objectionTo(ByteString part) {
    return fence.objectionTo(part);
  }

  @Override
  public CompletableFuture<?> learnColumns() {
    return fence.learnColumns();
  }

  @Override
  public CompletableFuture<String> placeOfRows() {
    return fence.placeOfRows();
  }

  @Override
  public CompletableFuture<Optional<ServerEpoch>> epoch() {
    return fence.epoch();
  }

  @Override
  public void followAddress() {
    fence.followAddress();
  }

  @Override
  public LoginTurn loginTurn() {
    return fence.loginTurn();
  }

  @Override
  public String whyOrdered() {
    return fence.whyOrdered();
  }

  @Override
  public CompletableFuture<?> createTables() {
    return fence
        .createTables()
        .thenCompose(made -> fence.fenceState())
        .thenCompose(
            state ->
                (state.hasStamp() ? isOwn(state) && state.getEmptied() : !state.getHasTokens())
                    ? fence.stamp(state).thenApply(done -> true)
                    : completedFuture(true));
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    return fence.check();
  }

  @Override
  public List<Finding> checkOwner() {
    Look look = look();
    Standing standing =
        look.standing() == Standing.FOREIGN && owner.succeeds(look.state().getStamp())
            ? Standing.FREE
            : look.standing();
    return switch (standing) {
      case OWN, FREE -> fence.checkStamping().join();
      case UNDECIDED -> List.of(Findings.warning("owner", standing.refusal));
      case FOREIGN, LOST -> List.of(Findings.problem("owner", standing.refusal));
    };
  }

  @Override
  public void takeOver() {
    Look look = look();
    if (look.standing() != Standing.FOREIGN) {
      return;
    }
    if (owner.succeeds(look.state().getStamp())) {
      fence.inherit(look.state()).join();
      return;
    }
    if (look.state().getHasTokens() && !owner.adoptsTokens() && !isOwn(fence.fenceState().join())) {
      throw new IllegalStateException(
          "Its fence holds another's tokens, which updates could be mistaken for. It is taken over"
              + " only once it is empty, or while the database is importing and has no backlog.");
    }
    fence.stamp(look.state()).join();
  }

  @Override
  public CompletableFuture<?> markPause() {
    return fence.markPause();
  }

  @Override
  public CompletableFuture<List<ShardMark>> marks() {
    return marks.read();
  }

  @Override
  public CompletableFuture<List<ShardMark>> mark(MarkChange change, boolean beforeDelivery) {
    return marks.change(change, beforeDelivery);
  }

  @Override
  public boolean markMetAnothersStamp() {
    return marks.metAnothersStamp();
  }

  @Override
  public void close() {
    fence.close();
  }

  private <T> CompletableFuture<T> asOwner(Supplier<CompletableFuture<T>> call) {
    return call.get()
        .exceptionallyCompose(
            failure ->
                claimAfter(failure, /* warmingUp= */ false).thenCompose(claimed -> call.get()));
  }

  private <T> CompletableFuture<T> asOnlooker(Function<RowSource, CompletableFuture<T>> call) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    looks.add(ended);
    return completedFuture(fence.onlooker())
        .thenCompose(call)
        .exceptionallyCompose(failure -> onlookerAfter(failure).thenCompose(call))
        .whenComplete((rows, failure) -> ended.complete(looks.remove(ended)));
  }

  private CompletableFuture<RowSource> onlookerAfter(Throwable failure) {
    if (!(Throwables.getRootCause(failure) instanceof NotStamped)) {
      return failedFuture(failure);
    }
    return CompletableFuture.supplyAsync(owner::isResumed, CLAIMS)
        .thenCompose(
            resumed ->
                resumed
                    ? claimAfter(failure, /* warmingUp= */ false)
                        .thenApply(done -> fence.onlooker())
                    : CompletableFuture.supplyAsync(this::onlookerInPause, CLAIMS));
  }

  /** A fence that could be stamped is read as it is. Its stamp may be yet to be restored. */
  private RowSource onlookerInPause() {
    Standing standing = look().standing();
    return switch (standing) {
      case OWN -> fence.onlooker();
      case FREE -> fence.onlookerOfAnyFence();
      case FOREIGN, LOST, UNDECIDED -> throw refuse(standing);
    };
  }

  private synchronized CompletableFuture<Boolean> claimAfter(Throwable failure, boolean warmingUp) {
    if (!(Throwables.getRootCause(failure) instanceof NotStamped)) {
      return failedFuture(failure);
    }
    CompletableFuture<Boolean> claim = claims.get(warmingUp);
    if (claim == null || claim.isDone()) {
      claim = CompletableFuture.supplyAsync(() -> claim(warmingUp), CLAIMS);
      claims.put(warmingUp, claim);
    }
    return claim;
  }

  /** False if the fence is fit for use, but is left for a later call to stamp. */
  private boolean claim(boolean warmingUp) {
    Look look = look();
    switch (look.standing()) {
      case OWN -> {
        passPause(look.state());
        return true;
      }
      case FREE -> {
        // A warm-up makes no table in a database that may be in the middle of a restore.
        Usage usage = warmingUp && fence.isTable() ? usageOf(look.state()) : Usage.NEW;
        if (usage == Usage.NEW) {
          fence.stamp(look.state()).join();
          passPause(look.state());
          return true;
        }
        // During an upgrade the older leaders cannot say whether they have used it.
        if (usage == Usage.USED || owner.predatesStamps() && look.state().getHasTokens()) {
          return false;
        }
        throw new IllegalStateException(Standing.UNDECIDED.refusal);
      }
      case FOREIGN, LOST, UNDECIDED -> {}
    }
    throw refuse(look.standing());
  }

  /** It also raises the alarm. */
  private IllegalStateException refuse(Standing standing) {
    if (standing == Standing.FOREIGN) {
      owner.fenceIsForeign();
    } else if (standing == Standing.LOST) {
      owner.fenceIsMissing();
    }
    return new IllegalStateException(standing.refusal);
  }

  /** Says whether it is. */
  private CompletableFuture<Boolean> passPauseIfOwn() {
    return fence
        .fenceState()
        .thenApplyAsync(
            state -> {
              if (isOwn(state)) {
                passPause(state);
              }
              return isOwn(state);
            },
            CLAIMS);
  }

  /** A mark is made after its pause was logged, so an answer that follows the look knows of it. */
  private void passPause(FenceState seen) {
    if (seen.getPause() == 0 || owner.isResumed()) {
      fence.passPause(seen.getPause());
    }
  }

  /** A database that was imported before stamps has been used, though its fence may be empty. */
  private Usage usageOf(FenceState state) {
    return owner.predatesStamps() && !state.getHasTokens() ? owner.usageByUpdates() : owner.usage();
  }

  /** Another node may stamp the fence and use it meanwhile, so a refusal needs a second look. */
  private Look look() {
    FenceState state = fence.fenceState().join();
    Standing standing = standingOf(state);
    if (standing == Standing.OWN || standing == Standing.FREE) {
      return new Look(state, standing);
    }
    FenceState later = fence.fenceState().join();
    return new Look(later, later.equals(state) ? standing : standingOf(later));
  }

  private boolean isOwn(FenceState state) {
    return state.getStamp().equals(own);
  }

  private boolean isOfRemovedDatabase(FenceStamp stamp) {
    return stamp.getFounding() == own.getFounding() && owner.hasRemoved(stamp.getDatabase());
  }

  private Standing standingOf(FenceState state) {
    if (isOwn(state)) {
      return state.getEmptied() ? Standing.LOST : Standing.OWN;
    }
    if (state.hasStamp()) {
      FenceStamp other = state.getStamp();
      if (!isOfRemovedDatabase(other)) {
        return Standing.FOREIGN;
      }
      // A backup from before the second add has the earlier part of this very fence's history.
      boolean wentBack = owner.isHeirOf(other.getDatabase()) && owner.usage() == Usage.USED;
      return !state.getHasTokens() || wentBack || owner.adoptsTokens()
          ? Standing.FREE
          : Standing.FOREIGN;
    }
    if (state.getHasTokens() ? owner.predatesStamps() : !fence.isTable()) {
      return Standing.FREE;
    }
    return switch (usageOf(state)) {
      case UNKNOWN -> Standing.UNDECIDED;
      // It may have been moved without its stamp. If these are not its tokens, witnesses will tell.
      case USED -> state.getHasTokens() ? Standing.FREE : Standing.LOST;
      case NEW, PAUSED ->
          !state.getHasTokens() || owner.adoptsTokens() ? Standing.FREE : Standing.FOREIGN;
    };
  }
}
