package io.fencepost.core.state;

import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.LineageNote;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.NamedReignOrBuilder;
import io.fencepost.protocol.ShardMark;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a shard knows of its own past: which reigns it had, and how far each came. A database's mark
 * that names anything else was made by a past that the disks have lost.
 */
public final class Lineage {
  /** A mark from before these is taken to be from an old backup of its database. */
  static final int MOST_REIGNS = 1_024;

  private final ArrayDeque<NamedReign.Builder> reigns = new ArrayDeque<>();
  private final Set<Integer> marked;
  private final Set<Integer> silent;
  private final Set<Integer> takenOver;
  private final Map<Integer, Long> unmarkedFrom;
  private final Map<Integer, Long> doubtedFrom;
  private final Map<Integer, Long> forkedFrom;
  private long history;
  private long forgottenThrough;
  private long afterOutageFrom;
  private int idleSince;
  private String lossShownBy;

  public Lineage(LineageImage image) {
    image.getReignsList().forEach(reign -> reigns.add(reign.toBuilder()));
    marked = new TreeSet<>(image.getMarkedList());
    silent = new TreeSet<>(image.getSilentList());
    takenOver = new TreeSet<>(image.getTakenOverList());
    unmarkedFrom = new TreeMap<>(image.getUnmarkedFromMap());
    doubtedFrom = new TreeMap<>(image.getDoubtedFromMap());
    forkedFrom = new TreeMap<>(image.getForkedFromMap());
    history = image.getHistory();
    forgottenThrough = image.getForgottenThrough();
    lossShownBy = image.getLossShownBy();
    idleSince = image.getIdleSince();
    afterOutageFrom = image.getAfterOutageFrom();
  }

  public static boolean logsLoss(LogEntry entry) {
    return entry.getLineageNotesCount() > 0
        && entry.getLineageNotesList().stream().anyMatch(it -> !it.getLossShownBy().isEmpty());
  }

  public static boolean isSame(NamedReignOrBuilder one, NamedReignOrBuilder other) {
    return one.getNumber() == other.getNumber() && one.getName() == other.getName();
  }

  public long history() {
    return history;
  }

  /** Names the reign in which an upgrade brought marks, or 0 once anything is saved. */
  public int idleSince() {
    return idleSince;
  }

  /** Whether no reign has had a name yet, so that no database can have a mark of this past. */
  public boolean isBlank() {
    return reigns.isEmpty();
  }

  /** The reign with that number as far as it has come, if it is the latest and has a name. */
  public Optional<NamedReign> named(long reign) {
    return isLatest(reign) ? Optional.of(reigns.getLast().build()) : Optional.empty();
  }

  /** The database that has shown a loss which no operator has accepted yet. */
  public Optional<String> lossShownBy() {
    return lossShownBy.isEmpty() ? Optional.empty() : Optional.of(lossShownBy);
  }

  /**
   * No earlier reign has offered the database an update with this token or a higher one. After a
   * loss that goes back further than the present reign, because the lost past may have used those
   * very tokens, and the database's answer would pass for that to a repeat.
   */
  public long firstUnsentToken(int database, long firstTokenOfReign) {
    return doubtedFrom.getOrDefault(database, firstTokenOfReign);
  }

  /** Whether the part was saved on old disks, and so after the lost past wrote that row. */
  public boolean supersedes(int database, long partToken, long rowToken) {
    Long from = forkedFrom.get(database);
    return from != null && partToken >= from && !Restored.leapLiesBetween(from, rowToken);
  }

  /** Whether the mark names an entry of this past, or one whose loss an operator has accepted. */
  public boolean accounts(ShardMark mark) {
    if (mark.getHistory() != history) {
      return mark.getHistory() < history;
    }
    NamedReign claimed = mark.getReign();
    return claimed.getNumber() <= forgottenThrough
        || isOfAbandonedUpgrade(mark)
        || reigns.stream()
            .anyMatch(it -> isSame(it, claimed) && it.getEntries() >= claimed.getEntries());
  }

  /** Another upgrade made it, which was rolled back before it had saved anything. */
  private boolean isOfAbandonedUpgrade(ShardMark mark) {
    return mark.getIdleSince() != 0
        && reigns.stream().noneMatch(it -> (int) it.getName() == mark.getIdleSince());
  }

  public boolean isSilent(int database) {
    return silent.contains(database);
  }

  /** Whether it has shown another cluster's stamp, and has taken no mark since. */
  public boolean isTakenOver(int database) {
    return takenOver.contains(database);
  }

  public boolean wasEverMarked(int database) {
    return marked.contains(database);
  }

  /** What an election needs to know. The latest reign dates it. */
  public LineageImage outline() {
    LineageImage.Builder outline =
        LineageImage.newBuilder().setHistory(history).addAllMarked(marked).addAllSilent(silent);
    Optional.ofNullable(reigns.peekLast())
        .map(NamedReign.Builder::build)
        .ifPresent(outline::addReigns);
    return outline.build();
  }

  LineageImage image() {
    LineageImage.Builder image =
        outline().toBuilder()
            .clearReigns()
            .setForgottenThrough(forgottenThrough)
            .setLossShownBy(lossShownBy)
            .setIdleSince(idleSince)
            .addAllTakenOver(takenOver)
            .setAfterOutageFrom(afterOutageFrom)
            .putAllUnmarkedFrom(unmarkedFrom)
            .putAllDoubtedFrom(doubtedFrom)
            .putAllForkedFrom(forkedFrom);
    reigns.forEach(image::addReigns);
    return image.build();
  }

  void replay(LineageNote note, long reign) {
    if (note.getHistory() > history) {
      history = note.getHistory();
      lossShownBy = "";
    }
    if (note.getName() != 0) {
      if (isBlank() && reign > 1) {
        idleSince = (int) note.getName();
      }
      reigns.add(NamedReign.newBuilder().setNumber(reign).setName(note.getName()));
      if (reigns.size() > MOST_REIGNS) {
        forgottenThrough = reigns.removeFirst().getNumber();
      }
    }
    if (!note.getLossShownBy().isEmpty()) {
      lossShownBy = note.getLossShownBy();
      doubtedFrom.putAll(unmarkedFrom);
      unmarkedFrom.forEach((id, token) -> forkedFrom.put(id, Math.max(token, afterOutageFrom)));
    }
    marked.addAll(note.getMarkedList());
    note.getMarkedList().forEach(takenOver::remove);
    takenOver.addAll(note.getTakenOverList());
    silent.addAll(note.getFellSilentList());
    note.getSilentNoMoreList().forEach(silent::remove);
    note.getMarkedList().forEach(unmarkedFrom::remove);
    note.getMarkedList().forEach(doubtedFrom::remove);
  }

  void beganReign(List<ApplyQueue> queues, long firstToken) {
    if (!isBlank()) {
      queues.forEach(queue -> unmarkedFrom.putIfAbsent(queue.database().getId(), firstToken));
    }
  }

  /** Only then can the shard have gone on from old disks. */
  void beganAfterOutage(long firstToken) {
    if (!isBlank()) {
      afterOutageFrom = firstToken;
    }
  }

  void savedSomething() {
    idleSince = 0;
  }

  void reached(long reign, long entries) {
    if (isLatest(reign)) {
      reigns.getLast().setEntries(entries);
    }
  }

  private boolean isLatest(long reign) {
    return !reigns.isEmpty() && reigns.getLast().getNumber() == reign;
  }
}
