package io.fencepost.node.erasure;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.fencepost.core.state.Remnants;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.erasure.SweptNode.Replica;
import io.fencepost.raft.log.EntryPlace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to rid a node of some entities' values. First the replicas' states must be free of
 * them, and then nothing may be left that would copy them to a new file. From then on only the
 * files of that moment can hold them, so it has each of those replaced, and looks into none.
 */
final class Sweep {
  private static final String TABLES = "the tables of receipts and backlogs are being rewritten";
  private static final String NO_ROOM = "its disk lacks the room to rewrite the backlogs";

  final long id = ThreadLocalRandom.current().nextLong();

  private final SweptNode node;
  private final ValueFiles files;
  private final Map<Replica, Remnants.Standing> standings;
  private final Set<Replica> freeOfValues = new HashSet<>();
  private final Map<Replica, Long> bornFromMillis = new HashMap<>();
  private final Map<Replica, CompletableFuture<Void>> rewritings = new HashMap<>();
  private @Nullable CompletableFuture<Void> settled;
  private List<Path> drafts = List.of();
  private @Nullable OldFiles old;
  private long logCarries;
  private boolean mayBeInLog;
  private long lastOldSegment;
  private boolean isSpoilt;
  private boolean isSynced;

  Sweep(SweptNode node, ValueFiles files, Map<Replica, Remnants.Standing> standings) {
    this.node = node;
    this.files = files;
    this.standings = new HashMap<>(standings);
  }

  /** If not, the values may have come to files that this attempt knows nothing of. */
  boolean holdsFor(Map<Replica, Remnants.Standing> now) {
    return !isSpoilt && standings.equals(now);
  }

  /** The others are no longer wanted. */
  void keepTo(Set<String> entities) {
    standings.replaceAll(
        (replica, was) ->
            new Remnants.Standing(
                Map.copyOf(Maps.filterKeys(was.versions(), entities::contains)), was.rewinds()));
  }

  /** For when it cannot take a step, so that it holds no room. */
  void deleteFreedFiles() throws IOException {
    if (old != null) {
      old.areGone();
    }
  }

  /** Returns what it waits for. */
  List<String> step(Map<Replica, Remnants> remnants) throws IOException {
    if (old == null) {
      List<String> waits = clearStates(remnants);
      if (!waits.isEmpty() || !(waits = stopCopying()).isEmpty()) {
        return waits;
      }
      logCarries = node.logCarries();
      mayBeInLog = true;
      old = new OldFiles(files);
    }
    List<String> waits = replace(old);
    for (Path leftover : files.leftovers()) {
      waits.add("%s has been set aside. Delete it, unless you still need it".formatted(leftover));
    }
    if (waits.isEmpty() && !isSynced) {
      syncDeletions();
    }
    isSynced = waits.isEmpty();
    return waits;
  }

  private List<String> clearStates(Map<Replica, Remnants> remnants) {
    List<String> waits = new ArrayList<>();
    remnants.forEach(
        (replica, its) -> {
          if (!freeOfValues.contains(replica)) {
            Remnants.Found found = replica.search(its, bornFromMillis.getOrDefault(replica, 0L));
            bornFromMillis.put(replica, found.bornFromMillis());
            if (found.blanking().getSerializedSize() > 0) {
              replica.blank(found.blanking());
            }
            if (found.waits().isEmpty()) {
              freeOfValues.add(replica);
            }
            waits.addAll(found.waits());
          }
        });
    return waits;
  }

  /** Kept updates come first, since their writer may hold deleted rows in the tables. */
  private List<String> stopCopying() {
    if (settled == null) {
      drafts = files.drafts();
      List<CompletableFuture<Void>> work = new ArrayList<>(List.of(node.writeKeptUpdates()));
      standings.keySet().forEach(replica -> work.add(replica.settleRecords()));
      settled = CompletableFuture.allOf(work.toArray(CompletableFuture[]::new));
    }
    if (!hasEnded(settled)) {
      return List.of("records and kept updates are being written out");
    }
    List<String> waits = new ArrayList<>();
    for (Replica replica : standings.keySet()) {
      if (!rewritings.containsKey(replica)) {
        waits.add(rewriteTables(replica));
      } else if (!hasEnded(rewritings.get(replica))) {
        waits.add(TABLES);
      }
    }
    if (drafts.stream().anyMatch(Files::exists)) {
      waits.add("a snapshot is being made, copied or backed up");
    }
    return waits;
  }

  private String rewriteTables(Replica replica) {
    if (rewritings.containsKey(replica) && !hasEnded(rewritings.get(replica))) {
      return TABLES;
    } else if (!replica.hasRoomToRewriteTables()) {
      return NO_ROOM;
    }
    rewritings.put(replica, replica.rewriteTables());
    return TABLES;
  }

  private static boolean hasEnded(CompletableFuture<Void> work) {
    if (work.isDone()) {
      work.join();
    }
    return work.isDone() && !work.isCompletedExceptionally();
  }

  private List<String> replace(OldFiles held) throws IOException {
    boolean areGone = held.areGone();
    List<Path> left = areGone ? List.of() : held.find();
    List<String> waits = new ArrayList<>();
    if (!areGone) {
      turnLogOver(left, waits);
      List<Path> unexplained = new ArrayList<>(left);
      unexplained.removeAll(under(files.log(), left));
      if (unexplained.removeAll(under(files.kept(), left))) {
        waits.add(
            "kept updates have yet to expire (retain_millis). Those of a database that is paused or has gone back do not");
      }
      if (unexplained.removeAll(under(files.lent(), left))) {
        waits.add("a backup is reading an earlier snapshot");
      }
      for (Replica replica : standings.keySet()) {
        replaceFilesOf(replica, left, waits);
        unexplained.removeAll(under(replica.stateFolder(), left));
        unexplained.removeAll(under(replica.logFolder(), left));
      }
      unexplained.forEach(it -> waits.add(it.getParent() + " belongs to no open replica"));
      if (waits.isEmpty()) {
        waits.add("a file in %s has another name somewhere".formatted(files.links()));
      }
    }
    noticeCarries(areGone);
    return waits;
  }

  /** A copy of an old entry may have gone to a new file of the log. */
  private void noticeCarries(boolean areGone) {
    long now = node.logCarries();
    isSpoilt |= mayBeInLog && now != logCarries;
    logCarries = now;
    mayBeInLog = !areGone && files.hasSegmentUpTo(lastOldSegment);
  }

  private void turnLogOver(List<Path> left, List<String> waits) {
    boolean dropsSpares = false;
    for (Path file : under(files.log(), left)) {
      String name = file.getFileName().toString();
      if (ValueFiles.isSegment(name)) {
        lastOldSegment = Math.max(lastOldSegment, EntryPlace.sequenceOf(name));
      } else {
        dropsSpares = true;
      }
      waits.add("the log is letting go of its files");
    }
    node.turnLogOver(lastOldSegment, dropsSpares);
  }

  /** A snapshot links the files in use, so it comes last. */
  private void replaceFilesOf(Replica replica, List<Path> left, List<String> waits) {
    Set<Path> inState = under(replica.stateFolder(), left);
    if (inState.stream().anyMatch(Sweep::isTable)) {
      waits.add(rewriteTables(replica));
    }
    if (!inState.stream().allMatch(Sweep::isTable)) {
      replica.rewriteRecords(inState);
      waits.add("the files of records are being rewritten");
    }
    if (inState.isEmpty() && !under(replica.logFolder(), left).isEmpty()) {
      replica.snapshot();
      waits.add("snapshots are being replaced");
    }
  }

  /** A power cut must not bring a file back. */
  private void syncDeletions() throws IOException {
    for (Path folder : files.folders()) {
      try {
        DurableFiles.sync(folder);
      } catch (NoSuchFileException gone) {
        // It was made after the old files had gone.
      }
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  private static Set<Path> under(Path folder, List<Path> paths) {
    return paths.stream().filter(it -> it.startsWith(folder)).collect(toSet());
  }
}
