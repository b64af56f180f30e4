package io.fencepost.harness.sim;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.Update;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What has really happened: the committed log, read without any of the core's code. Each update in
 * it must be exactly what some caller asked for, on the record that the caller was shown.
 */
final class Truth {
  final TokenCheck tokens;
  private final World world;
  private final Settings settings;
  private final List<DatabaseModel> databases;
  private final Map<String, EntityHistory> entities;
  private final Map<WriteHistory.Identity, WriteHistory> writes;
  private final TreeMap<Integer, Long> reignFromLogSize = new TreeMap<>();
  private HashRange range;
  private long reign;
  private long term;
  private long nextSequence;
  private long logMillis;
  private long tokenCeiling;
  private long leaptTo;
  private int logSize;

  Truth(World world, Settings settings, List<DatabaseModel> databases) {
    this.world = world;
    this.settings = settings;
    this.databases = databases;
    tokens = new TokenCheck();
    entities = new HashMap<>();
    writes = new HashMap<>();
    range = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();
  }

  /** Entities and writes have one history, whichever shard owns them. Tokens and time part ways. */
  private Truth(Truth parent, long from) {
    world = parent.world;
    settings = parent.settings;
    databases = parent.databases;
    tokens = parent.tokens.copy();
    entities = parent.entities;
    writes = parent.writes;
    range = parent.range.toBuilder().setFrom(from).build();
    reign = parent.reign;
    logMillis = parent.logMillis;
    tokenCeiling = parent.tokenCeiling;
    leaptTo = parent.leaptTo;
  }

  /** Whether the tokens have leapt over that one, as after an override. */
  boolean predatesLeap(long token) {
    return token <= leaptTo;
  }

  /** The reign that a replica is in once it has replayed so many entries. */
  long reignAt(int entries) {
    return reignFromLogSize.headMap(entries, /* inclusive= */ true).lastEntry().getValue();
  }

  HashRange range() {
    return range;
  }

  boolean isDividedBy(Split split) {
    return range.getFrom() < split.getAt() && split.getAt() < range.getUntil();
  }

  /** The child's truth, if the record splits the shard. */
  @Nullable Truth divide(BeginReign begin) {
    long at = begin.getSplit().getAt();
    if (!isDividedBy(begin.getSplit())) {
      return null;
    }
    world.saw(Sighting.SPLIT);
    Truth child = new Truth(this, at);
    range = range.toBuilder().setUntil(at).build();
    return child;
  }

  DatabaseModel database(String name) {
    return databases.stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
  }

  long logMillis() {
    return logMillis;
  }

  EntityHistory entity(String entity) {
    return entities.computeIfAbsent(entity, first -> new EntityHistory());
  }

  WriteHistory write(Request request) {
    return writes.computeIfAbsent(
        WriteHistory.Identity.of(request), identity -> new WriteHistory(identity, request));
  }

  /** A turn of the lock begins only once the one before it is durable. */
  void proposed(LogEntry entry) {
    for (Intent intent : entry.getIntentsList()) {
      Rule.LOCKS.require(
          intent.getStepsCount() == 0 || entity(intent.getEntity()).hasHad(intent.getBaseVersion()),
          "the lock of %s took another turn before version %d was durable",
          intent.getEntity(),
          intent.getBaseVersion());
    }
  }

  void committed(LogEntry entry, int newLogSize) {
    logSize = newLogSize;
    if (entry.hasBeginReign()) {
      world.saw(Sighting.REIGN);
      sawIf(entry.getBeginReign().getTerm() == term, Sighting.SECOND_REIGN_IN_ONE_TERM);
      term = entry.getBeginReign().getTerm();
      tokenCeiling += entry.getBeginReign().getSkipTokens();
      leaptTo = entry.getBeginReign().getSkipTokens() > 0 ? tokenCeiling : leaptTo;
      tokenCeiling += entry.getBeginReign().getReserveTokens();
      reign++;
      reignFromLogSize.put(logSize, reign);
      nextSequence = 0;
    } else if (entry.getReign() != reign || entry.getSequence() != nextSequence) {
      world.saw(Sighting.ENTRY_SKIPPED_BY_REPLAY);
    } else {
      nextSequence++;
      logMillis = Math.max(logMillis, entry.getTimeMs());
      tokenCeiling += entry.getReserveTokens();
      entry.getIntentsList().forEach(this::take);
      entry.getProgressList().forEach(this::take);
      sawIf(entry.getReserveTokens() > 0, Sighting.TOKEN_BLOCK_RESERVED);
      sawIf(entry.hasHorizon(), Sighting.HORIZON_MOVED);
      entry.getControlsList().forEach(this::take);
      Rule.MARKS.require(
          entry.getLineageNotesList().stream().allMatch(it -> it.getLossShownBy().isEmpty()),
          "a loss is logged, but no disk went back");
    }
  }

  private void take(Intent intent) {
    Rule.ORDER.require(
        KeyHash.contains(range, KeyHash.of(intent.getEntity())),
        "%s is written in a shard that has given it away",
        intent.getEntity());
    ArrayDeque<Step> steps = new ArrayDeque<>(intent.getStepsList());
    for (Receipt receipt : intent.getReceiptsList()) {
      WriteHistory write = decide(WriteHistory.Identity.of(intent.getEntity(), receipt), receipt);
      if (write.request.hasCommit()) {
        takeCommit(write, receipt, steps);
      } else {
        takePatch(write, receipt, steps);
      }
    }
    Rule.DURABLE.require(steps.isEmpty(), "the log holds an update that nobody asked for");
    if (intent.getReceiptsCount() > 1) {
      boolean ofCommits = intent.getReceipts(0).hasToken();
      world.saw(ofCommits ? Sighting.COMMITS_SHARED_A_TURN : Sighting.PATCHES_SHARED_A_TURN);
    }
  }

  private WriteHistory decide(WriteHistory.Identity identity, Receipt receipt) {
    WriteHistory write = writes.get(identity);
    if (write == null || write.liveCopies == 0) {
      throw Rule.OUTCOMES.broken("%s is in the log, but no copy of it did anything", identity);
    }
    if (write.receipts.isEmpty()) {
      Rule.OUTCOMES.require(!write.calledRefused, "%s was called refused, and is saved", identity);
    } else {
      long ageMillis = logMillis - write.lastReceiptMillis;
      Rule.OUTCOMES.require(
          receipt.hasIdempotencyKey() && ageMillis >= settings.idempotencyKeyMillis(),
          "%s ran a second time, %d ms after the first",
          identity,
          ageMillis);
      world.saw(Sighting.KEY_RAN_AGAIN_AFTER_ITS_TIME);
    }
    write.receipts.add(receipt);
    write.lastReceiptMillis = logMillis;
    return write;
  }

  private void takeCommit(WriteHistory write, Receipt receipt, ArrayDeque<Step> steps) {
    String entity = write.request.getEntity();
    Commit commit = write.request.getCommit();
    Granted grant = tokens.grantOf(commit.getToken());
    Rule.ORDER.require(
        grant.getRecord().getVersion() == entity(entity).version(),
        "lost update: %s was built on version %d, and is saved over %d",
        write.identity,
        grant.getRecord().getVersion(),
        entity(entity).version());
    Rule.ORDER.require(
        entity(entity).hasHad(grant.getRecord()),
        "%s is saved, but the record that it was built on never was",
        write.identity);
    Rule.TOKENS.require(commit.getUpdatesCount() <= grant.getTokens(), "a turn overran its tokens");
    long token = commit.getToken();
    for (Update update : commit.getUpdatesList()) {
      save(
          entity,
          token++,
          EntityHistory.byDatabase(update.getPartsList()),
          update.getEventsList(),
          steps);
    }
    Rule.OUTCOMES.require(receipt.getSaved().getVersion() == token - 1, "a receipt is wrong");
    sawIf(commit.getUpdatesCount() > 1, Sighting.SHARED_TURN);
  }

  private void takePatch(WriteHistory write, Receipt receipt, ArrayDeque<Step> steps) {
    String entity = write.request.getEntity();
    Patch patch = write.request.getPatch();
    Map<String, ByteString> result = resultOf(patch, entity(entity));
    if (receipt.hasRefused()) {
      world.saw(Sighting.PATCH_REFUSAL_LOGGED);
      Code code = receipt.getRefused().getCode();
      boolean hadCause =
          code == Code.PRECONDITION_FAILED
              ? result == null
              : code == Code.LOCK_TIMEOUT || code == Code.BACKLOG_FULL;
      Rule.OUTCOMES.require(hadCause, "%s was refused as %s without cause", write.identity, code);
      return;
    }
    if (result == null) {
      throw Rule.OUTCOMES.broken("%s is saved although its condition fails", write.identity);
    }
    Saved saved = receipt.getSaved();
    tokens.use(saved.getVersion(), 1);
    save(entity, saved.getVersion(), result, patch.getEventsList(), steps);
    Rule.OUTCOMES.require(
        EntityHistory.byDatabase(saved.getPartsList())
            .equals(patch.getReturnParts() ? result : Map.of()),
        "%s returns the wrong parts",
        write.identity);
  }

  private static @Nullable Map<String, ByteString> resultOf(Patch patch, EntityHistory entity) {
    if (patch.hasIfVersion() && patch.getIfVersion() != entity.version()) {
      return null;
    }
    Map<String, ByteString> result = new HashMap<>();
    for (Part part : patch.getPartsList()) {
      ByteString value = Values.patched(entity.part(part.getDatabase()), part.getValue());
      if (value == null) {
        return null;
      }
      result.put(part.getDatabase(), value);
    }
    return result;
  }

  private void save(
      String entity,
      long token,
      Map<String, ByteString> changes,
      List<Event> events,
      ArrayDeque<Step> steps) {
    EntityHistory history = entity(entity);
    Rule.ORDER.require(token > history.version(), "%d is saved over a newer token", token);
    Rule.LOCKS.require(
        token >= history.highestGranted,
        "the lock of %s had passed on to %d before update %d was durable",
        entity,
        history.highestGranted,
        token);
    Step step = steps.isEmpty() ? Step.getDefaultInstance() : steps.remove();
    Map<String, ByteString> logged = new HashMap<>();
    Map<String, List<QueuedEvent>> loggedEvents = new HashMap<>();
    for (StepPart part : step.getPartsList()) {
      DatabaseModel database = databases.get(part.getDatabase() - 1);
      if (!part.getKeepsValue()) {
        logged.put(database.name(), part.getValue());
      }
      if (part.getKeepsValue() || part.getEventsCount() > 0) {
        world.saw(part.getKeepsValue() ? Sighting.EVENTS_ALONE : Sighting.EVENTS_WITH_A_PART);
        loggedEvents.put(database.name(), part.getEventsList());
      }
      database.expected.add(entity, token, part, logSize, logMillis, reign);
    }
    Rule.DURABLE.require(
        loggedEvents.equals(byDatabase(events)),
        "update %d has other events than its caller sent",
        token);
    Rule.DURABLE.require(
        step.getToken() == token && logged.equals(changes),
        "update %d is not what its caller asked for",
        token);
    history.update(token, changes);
    world.saw(Sighting.UPDATE_SAVED);
  }

  private static Map<String, List<QueuedEvent>> byDatabase(List<Event> events) {
    Map<String, List<QueuedEvent>> queued = new HashMap<>();
    for (Event event : events) {
      queued
          .computeIfAbsent(event.getDatabase(), first -> new ArrayList<>())
          .add(
              QueuedEvent.newBuilder().setType(event.getType()).setValue(event.getValue()).build());
    }
    return queued;
  }

  private void take(Progress progress) {
    sawIf(progress.getShelveBelow() > 0, Sighting.ENTRIES_SHELVED);
    sawIf(progress.getConfirmedBacklogCount() > 0, Sighting.BACKLOG_TRIMMED);
    DatabaseModel database = databases.get(progress.getDatabase() - 1);
    for (ParkedChain chain : progress.getParkedList()) {
      Rule.PARKING.require(
          database.gaveCauseFor(chain),
          "false alarm about %s: %s",
          database.name(),
          Values.describe(chain));
      // Only stories lose a fence, so no campaign is to sight that.
      if (chain.getReason() != ParkedChain.Reason.UNDECIDED) {
        world.saw(Sighting.valueOf("PARKED_" + chain.getReason()));
      }
      database.rejections.parked(chain);
    }
    if (progress.getRewind().hasEnd()) {
      database.expected.rewound();
    }
    if (progress.hasAlarm()) {
      Rule.PARKING.require(
          database.gaveCauseFor(progress.getAlarm()),
          "false alarm about %s: %s",
          database.name(),
          Values.describe(progress.getAlarm()));
      world.saw(Sighting.RESTORE_NOTICED);
    }
  }

  private void take(QueueControl control) {
    sawIf(control.getRetryParked(), Sighting.PARKED_RETRIED);
    databases.stream()
        .filter(database -> database.name().equals(control.getDatabase()))
        .forEach(
            database -> {
              database.rejections.wished(control, range, logSize);
              control.getResumptionsList().forEach(database.expected::resumed);
            });
  }

  private void sawIf(boolean happened, Sighting sighting) {
    if (happened) {
      world.saw(sighting);
    }
  }
}
