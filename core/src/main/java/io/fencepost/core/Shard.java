package io.fencepost.core;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toMap;

import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Settings;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.Unanswerable;
import io.fencepost.core.marks.LastMark;
import io.fencepost.core.marks.Marking;
import io.fencepost.core.marks.Witnesses;
import io.fencepost.core.port.Ports;
import io.fencepost.core.reign.Reign;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.KeyTraces;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Formats;
import io.fencepost.core.state.Lineage;
import io.fencepost.core.state.Remnants;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.core.state.Restored;
import io.fencepost.core.state.Rewinds;
import io.fencepost.core.state.ShardState;
import io.fencepost.core.state.ShardState.Replayed;
import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.Blanking;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.RewindPreview;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Split;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard: the replayed state, and while it leads, a {@link Reign}.
 *
 * <p>One thread owns it. That thread passes in what has happened, and then calls {@link #tick},
 * which sends on whatever those events have gathered. A broken invariant is thrown, and the owner
 * must then stop for good.
 */
public final class Shard {
  /** How far to raise the ceiling after something that may have forgotten tokens. */
  public static final long FORGOTTEN_TOKENS = 1L << 40;

  /** An override that goes on without a voter skips this many terms at least. */
  public static final long FORGOTTEN_TERMS = 100_000;

  /** A split reads backlogs up to this long through, and nothing is served meanwhile. */
  private static final long MAX_BACKLOG_TO_DIVIDE_AT_ONCE = 10_000;

  private static final int PARKED_PER_PAGE = 200;
  private static final long IDLE_NANOS = 1_000_000_000;

  private final HashRange range;
  private final Settings settings;
  private final Ports ports;
  private final LeaderClock leaderClock = new LeaderClock();
  private ShardState state;
  private long attempts;

  /** The newest list that this replica was told of. Only the log changes what it goes by. */
  private List<Database> databases;

  private AccessList access = AccessList.getDefaultInstance();
  private long databasesVersion;

  private Optional<Marking> marking = Optional.empty();

  /** Proposed but not yet replayed. */
  private @Nullable BeginReign claim;

  private Consumer<Optional<Failure>> whenClaimEnds = failure -> {};
  private @Nullable Reign reign;
  private @Nullable Long leaderSeenNanos;
  private long recalledTerm = -1;
  private long recalledWallAheadMillis;
  private long lastOwnTerm;
  private long lastOwnEntryNanos;

  /** Starts empty, on empty storage. */
  public Shard(HashRange range, List<Database> foundingDatabases, Settings settings, Ports ports) {
    this.range = range;
    databases = foundingDatabases;
    this.settings = settings;
    this.ports = ports;
    state = new ShardState(ports.storage(), ShardImage.getDefaultInstance());
  }

  /**
   * The log says that this replica leads. It serves nothing until it has replayed the record that
   * begins its reign, and so every record before that.
   */
  public void beganLeading(long term, long skipTokens) {
    claim(BeginReign.newBuilder().setTerm(term).setSkipTokens(skipTokens));
  }

  /** The same, for a shard whose log has missed that split. It serves none of the child's keys. */
  public void beganLeading(long term, long skipTokens, Split missed) {
    claim(
        BeginReign.newBuilder()
            .setTerm(term)
            .setSkipTokens(skipTokens)
            .setSplit(fitted(missed, term)));
  }

  /**
   * Gives the upper part of the range away, and calls back with why it failed, if it did.
   *
   * <p>The reign ends before the split is even proposed. Other replicas may replay it first and
   * serve the child, while a majority would still confirm this one as the parent's leader.
   */
  public void split(Split split, Consumer<Optional<Failure>> done) {
    if (reign == null) {
      done.accept(Optional.of(Failures.NOT_LEADER));
    } else if (split.getAt() == state.range().getUntil()) {
      done.accept(Optional.empty());
    } else if (!state.canSplitAt(split.getAt())) {
      done.accept(
          Optional.of(Failures.ofThisCopy(Code.INVALID, "The shard does not own that hash.")));
    } else {
      claim(BeginReign.newBuilder().setTerm(reign.term()).setSplit(fitted(split, reign.term())));
      whenClaimEnds = done;
    }
  }

  /**
   * Tells it of a list of databases. If it leads, now or later, while its log has an older one, it
   * begins a new reign whose record carries the list. Says whether that ends a reign now.
   */
  public boolean adoptDatabases(long version, List<Database> list) {
    return adoptDatabases(version, list, access);
  }

  /** The same, with the callers' rights, which share that version. */
  public boolean adoptDatabases(long version, List<Database> list, AccessList rights) {
    if (version > databasesVersion) {
      databasesVersion = version;
      databases = list;
      access = rights;
    }
    return claimForNews();
  }

  /** Its reigns keep a mark in every database from now on. Call it before the replica leads. */
  public void keepMarks(Marking way) {
    marking = Optional.of(way);
  }

  /** As far as this replica has replayed. */
  public Lineage lineage() {
    return state.lineage();
  }

  /** What an election needs to know, as far as this replica has replayed. */
  public LineageImage outline() {
    LineageImage.Builder outline = state.lineage().outline().toBuilder();
    databases().stream().filter(this::isPaused).forEach(it -> outline.addPaused(it.getId()));
    databases().forEach(it -> outline.putAddresses(it.getId(), Witnesses.addressOf(it)));
    return outline.build();
  }

  /** For a replica that has stopped for good. Empty unless the last reign was its own. */
  public Optional<LastMark> lastMark() {
    return marking
        .filter(way -> lastOwnTerm > 0 && state.term() == lastOwnTerm)
        .flatMap(way -> LastMark.of(state, way.port()));
  }

  /** As far as this replica has replayed. */
  public List<Database> databases() {
    return state.queues().all().stream().map(ApplyQueue::database).toList();
  }

  /** By each database's id, as far as this replica has replayed. */
  public Map<Integer, Long> queuedBytes() {
    return state.queues().all().stream()
        .collect(toMap(queue -> queue.database().getId(), ApplyQueue::bytes));
  }

  /** What the kept updates go by, as far as this replica has replayed. */
  public ReplicaView view() {
    return ReplicaView.of(state, queue -> reign != null && !reign.isDelivering(queue));
  }

  /** As far as this replica has replayed. */
  public long tokenCeiling() {
    return state.tokenCeiling();
  }

  /** As far as this replica has replayed. */
  public HashRange range() {
    return state.reign() == 0 ? range : state.range();
  }

  public void stoppedLeading() {
    endClaim(Optional.of(Failures.OUTCOME_UNKNOWN));
    endReign();
  }

  /**
   * That term has a leader just now. This tells a later reign how long the shard was without one. A
   * leader counts only once its reign has begun, since only then has it logged the time before.
   */
  public void sawLeader(long term) {
    if (term == state.term()) {
      leaderSeenNanos = ports.nanoClock().getAsLong();
    }
  }

  /**
   * When that term's last entry came, before this start, the wall clock was that far ahead of the
   * monotonic one. It may have been set since.
   */
  public void recallClock(long term, long wallAheadMillis) {
    recalledTerm = term;
    recalledWallAheadMillis = wallAheadMillis;
  }

  /** The log time of the last entry that it replayed. */
  public long timeMillis() {
    return state.timeMillis();
  }

  /** Whether it is in a reign of its own, as far as it knows. */
  public boolean isServing() {
    return reign != null;
  }

  /** False once it knows that the database is paused, or that it does not lead. */
  public boolean mayDeliverTo(Database database) {
    return (reign != null || claim != null) && !isPaused(database);
  }

  public boolean isPaused(Database database) {
    ApplyQueue queue = state.queues().named(database.getName());
    return queue != null && queue.isPausedByOperator();
  }

  /**
   * Whether it does not lead, or knows of a pause that no entry on its way can lift. A deposed
   * leader may know only of an earlier pause, and yet learn that its end was committed.
   */
  public boolean isAtRest(Database database) {
    return claim == null
        && !mayDeliverTo(database)
        && (reign == null || !reign.isResuming(database.getName()));
  }

  public void replay(LogEntry entry) {
    Replayed replayed = state.replay(entry, ports.splits(), ports.kept());
    if (replayed == Replayed.APPLIED) {
      leaderClock.replayed(entry.getTimeMs(), nowMillis());
    }
    if (replayed == Replayed.BEGAN_REIGN) {
      leaderClock.forget();
      endReign();
      if (claim != null && claim.equals(entry.getBeginReign())) {
        reign = new Reign(entry.getBeginReign(), state, settings, ports, marking);
        endClaim(Optional.empty());
      }
    } else if (reign != null && entry.getReign() == state.reign()) {
      checkState(replayed != Replayed.REFUSED_INTENT, "Replay refused this leader's own intent");
      if (replayed == Replayed.APPLIED) {
        reign.replayed(entry);
      }
      // Whatever a reign that has logged a loss has taken must not be answered from its records.
      if (replayed != Replayed.APPLIED || Lineage.logsLoss(entry) || Rewinds.beginOrEndIn(entry)) {
        beganLeading(reign.term(), 0);
      }
    }
  }

  /** For a split that a change of members overtook in the log. It only begins a reign. */
  public void replayWithoutSplit(LogEntry entry) {
    BeginReign begin = entry.getBeginReign().toBuilder().clearSplit().build();
    if (claim != null && claim.equals(entry.getBeginReign())) {
      endClaim(Optional.of(Failures.busy("The shard's members changed before it could split.")));
      claim = begin;
    }
    replay(entry.toBuilder().setBeginReign(begin).build());
  }

  public void handle(Call call) {
    handle(call, 0);
  }

  /** The same, for a request that has already waited so long at this node. */
  public void handle(Call call, long waitedNanos) {
    if (reign == null) {
      refuse(call, Failures.NOT_LEADER);
    } else if (!KeyHash.contains(state.range(), KeyHash.of(call.entity()))) {
      refuse(call, Failures.ofThisCopy(Code.NOT_LEADER, "Another shard owns this entity."));
    } else if (reign.refusal().isPresent()) {
      refuse(call, reign.refusal().get());
    } else {
      reign.handle(call, waitedNanos);
    }
  }

  /**
   * Runs that once the state is known to hold all that was acknowledged before this call, unless
   * the reign ends first. Returns why it will not, if that is known already.
   */
  public Optional<Failure> confirm(Runnable confirmed) {
    return reign == null ? Optional.of(Failures.NOT_LEADER) : reign.confirm(confirmed);
  }

  /** Logs an operator's wish, and calls back with why it failed, if it did. */
  public void control(QueueControl control, Consumer<Optional<Failure>> done) {
    if (reign == null) {
      done.accept(Optional.of(Failures.NOT_LEADER));
    } else {
      reign.control(control, done);
    }
  }

  /** As far as this replica has replayed. */
  public Remnants remnants(Map<String, Long> deletedAt) {
    return new Remnants(state, deletedAt);
  }

  /** Logs what {@link Remnants#search} has found, if it leads. */
  public void blank(Blanking blanking) {
    if (reign != null) {
      reign.blank(blanking);
    }
  }

  /** Adopts those entities' rows of a database that is importing. Exactly one callback follows. */
  public void adopt(AdoptRequest request, Consumer<AdoptResponse> done, Consumer<Failure> failed) {
    if (reign == null
        || !request.getEntitiesList().stream()
            .allMatch(entity -> KeyHash.contains(state.range(), KeyHash.of(entity)))) {
      failed.accept(Failures.NOT_LEADER);
    } else if (reign.refusal().isPresent()) {
      failed.accept(reign.refusal().get());
    } else {
      reign.adopt(request, done, failed);
    }
  }

  /** From another shard's leader. At most one reply follows. */
  public void merge(MergeCall call, Consumer<MergeReply> reply) {
    if (reign == null) {
      reply.accept(MergeReply.getDefaultInstance());
    } else {
      reign.merge(call, reply);
    }
  }

  /** Each queue's latest, as far as this replica has replayed. */
  public List<Rewind> rewinds() {
    return state.queues().all().stream()
        .map(queue -> queue.rewinds().latest())
        .filter(rewind -> rewind.getStage() != Rewind.Stage.STAGE_UNSPECIFIED)
        .toList();
  }

  /** Empty unless it serves that key hash, and has that database. */
  public Optional<RewindPreview> previewRewind(PreviewRewindRequest request) {
    ApplyQueue queue = state.queues().named(request.getDatabase());
    return reign == null || queue == null || state.range().getFrom() != request.getFromHash()
        ? Optional.empty()
        : Optional.of(reign.rewinderOf(queue).preview(request.getId()));
  }

  /** Empty unless it serves. */
  public Optional<Expectations> expectations() {
    return Optional.ofNullable(reign).map(Reign::expectations);
  }

  /** It throws, or fails with, {@link Unanswerable} unless it would serve a read of those keys. */
  public CompletableFuture<KeysPage> listKeys(ListKeysRequest request) {
    if (reign == null || reign.refusal().isPresent()) {
      throw Unanswerable.notLeader();
    }
    return reign.expectations().keys(request);
  }

  public KeyTraces keyTraces() {
    return new KeyTraces(settings.idempotencyKeyMillis());
  }

  /** Empty unless it serves, and has that database. */
  public Optional<ParkedPage> listParked(ListParkedRequest request) {
    ApplyQueue queue = state.queues().named(request.getDatabase());
    if (reign == null || queue == null) {
      return Optional.empty();
    }
    ParkedPage.Builder page = ParkedPage.newBuilder().setRange(state.range());
    String after = request.getAfterEntity();
    if (request.getGivenUp()) {
      page.addAllGivenUp(queue.givenUp().after(after, request.getAfterToken(), PARKED_PER_PAGE));
    } else if (!request.getEntity().isEmpty()) {
      queue.backlog().parkedChain(request.getEntity()).ifPresent(page::addParked);
    } else {
      page.addAllParked(queue.backlog().parkedChainsAfter(after, PARKED_PER_PAGE));
    }
    return Optional.of(page.build());
  }

  /** Does what is due. Returns the nanoseconds until it wants calling again, if nothing happens. */
  public long tick() {
    return tick(Integer.MAX_VALUE);
  }

  /** The same, but only so many locks, patches and reads begin from now until the next tick. */
  public long tick(int mostNewRequests) {
    claimForNews();
    if (reign == null) {
      return IDLE_NANOS;
    }
    sawLeader(state.term());
    return reign.tick(mostNewRequests);
  }

  public Optional<LeaderReport> report() {
    return Optional.ofNullable(reign).map(Reign::report);
  }

  /** Together with the storage as it is now, a snapshot. Another thread may finish it. */
  public Supplier<ShardImage> image() {
    return state.image();
  }

  /** The storage has just been replaced by that of the image's snapshot. */
  public void restore(ShardImage image) {
    stoppedLeading();
    leaderClock.forget();
    state = new ShardState(ports.storage(), image);
  }

  /** Without the shedding, a long backlog makes a long pause. */
  private Split fitted(Split split, long term) {
    long backlog = state.queues().all().stream().mapToLong(ApplyQueue::backlogCount).sum();
    boolean sheds = split.getShedsLater() || backlog > MAX_BACKLOG_TO_DIVIDE_AT_ONCE;

    boolean leaps = term >= FORGOTTEN_TERMS;
    return split.toBuilder().setShedsLater(sheds).setLeaptTerm(leaps ? term : 0).build();
  }

  private boolean claimForNews() {
    if (reign == null || (databasesVersion <= state.queues().version() && !isHistoryDue())) {
      return false;
    }
    beganLeading(reign.term(), 0);
    return true;
  }

  /**
   * A shard that has never made a mark takes its history with its first name, unless it owes a
   * leap.
   */
  private boolean isHistoryDue() {
    return marking.isPresent()
        && marking.get().history().getAsLong() > state.lineage().history()
        && (!state.lineage().isBlank() || owesLeap(marking.get()));
  }

  private boolean owesLeap(Marking way) {
    return way.leapAbove().applyAsLong(state.tokenCeiling()) > 0;
  }

  private void claim(BeginReign.Builder begin) {
    stoppedLeading();
    long wallMillis = ports.wallClock().getAsLong();
    LogEntry.Builder entry = LogEntry.newBuilder();
    if (isHistoryDue()) {
      // It forgives the marks of lost reigns, so it must leave their tokens behind.
      entry.addLineageNotesBuilder().setHistory(marking.orElseThrow().history().getAsLong());
      long leap = marking.orElseThrow().leapAbove().applyAsLong(state.tokenCeiling());
      begin.setSkipTokens(Math.max(begin.getSkipTokens(), Math.max(leap, FORGOTTEN_TOKENS)));
    }
    begin
        .setAttempt(++attempts)
        .setReserveTokens(settings.tokenBlock())
        .setRange(range)
        .addAllDatabases(databases)
        .setDatabasesVersion(databasesVersion)
        .setLeastTimeMs(Restored.leastTimeMillis(databases));
    if (databasesVersion > state.queues().version() && access.getRulesCount() > 0) {
      begin.setAccess(access);
    }
    if (leaderSeenNanos != null) {
      // After a stall, a leader may have been heard from long after its last entry.
      long sinceSeenMillis = (ports.nanoClock().getAsLong() - leaderSeenNanos) / 1_000_000;
      long sinceMillis =
          Math.max(sinceSeenMillis, leaderClock.millisSince(state.timeMillis(), nowMillis()));
      if (begin.getTerm() == lastOwnTerm) {
        // Its own last entries come first in the log, though it may not have replayed them yet.
        long sinceOwnMillis = (ports.nanoClock().getAsLong() - lastOwnEntryNanos) / 1_000_000;
        sinceMillis = Math.max(0, sinceOwnMillis - 1);
      }
      begin.setSinceLastLeaderMs(state.fitGap(sinceMillis, wallMillis));
    } else if (recalledTerm == state.term()) {
      long sinceMillis = state.millisSinceLastEntry(nowMillis() + recalledWallAheadMillis);
      begin.setSinceLastLeaderMs(state.fitGap(sinceMillis, wallMillis));
    }
    lastOwnTerm = begin.getTerm();
    lastOwnEntryNanos = ports.nanoClock().getAsLong();
    claim = begin.build();
    ports
        .log()
        .propose(claim.getTerm(), Formats.stamp(entry.setWallMs(wallMillis).setBeginReign(claim)));
  }

  private long nowMillis() {
    return ports.nanoClock().getAsLong() / 1_000_000;
  }

  private void endClaim(Optional<Failure> failure) {
    Consumer<Optional<Failure>> waiting = whenClaimEnds;
    claim = null;
    whenClaimEnds = nobody -> {};
    waiting.accept(failure);
  }

  private void endReign() {
    Reign ending = reign;
    reign = null;
    if (ending != null) {
      lastOwnEntryNanos = ports.nanoClock().getAsLong() - ending.nanosSinceLastEntry();
      ending.end();
    }
  }

  private static void refuse(Call call, Failure failure) {
    if (!call.request().hasCancel()) {
      call.fail(failure);
    }
  }
}
