package io.fencepost.core.courier;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a courier has in hand of one entity's updates for its database. */
final class Chain {
  /** Until the database has taken some of its updates, any chain may prove to be stuck. */
  static final int FIRST_FETCH_ENTRIES = 32;

  /** Which update has failed, and since when. */
  record Setback(long token, long sinceNanos) {}

  final String entity;

  /** Unconfirmed entries read from the backlog. They come before all of {@link #fresh}. */
  final ArrayDeque<QueueEntry> fetched = new ArrayDeque<>(0);

  /** Unconfirmed entries of the line. */
  final ArrayDeque<QueueEntry> fresh = new ArrayDeque<>(1);

  /** Whether the backlog may hold unconfirmed entries beyond {@link #fetched}. */
  boolean behind;

  /** Whether the backlog has been searched for it. Until then it may well have nothing there. */
  boolean lookedUp;

  /** Whether it is in a batch of its own courier's. */
  boolean inFlight;

  /** The loan that has some of its updates, if one has. */
  @Nullable Loan loan;

  /** The token of the last of those, or else 0. */
  long lentThrough;

  /** In which list of {@link Turns} it stands. */
  Turns.@Nullable Wait waitsFor;

  /** Whether it is left alone until the read in flight is back. */
  boolean awaitsRead;

  boolean parked;

  /** Set while {@link Retries} has it, unless it is parked. */
  @Nullable Setback setback;

  /** Whether {@link Chains} has counted it as held. */
  boolean countedAsHeld;

  /** Whether its last offer got no verdict. */
  boolean unanswered;

  /** If so, whether that is only because the database ran out of time over other updates. */
  boolean unreached;

  /** Nothing of it goes out of turn until the update with this token has been confirmed. */
  long turnToken;

  /** The token of its last live update, wherever that is kept by now. */
  long liveThrough;

  /** The stretch of delivery in which that came. */
  long liveInStretch;

  /** The most entries that its next read may bring. */
  int fetchEntries = FIRST_FETCH_ENTRIES;

  /** The token of the last entry that the database confirmed. */
  long confirmed;

  /** The highest token in its batches that are back, with answers or without. */
  long offered;

  /** The highest token of the database's that was found to be one of ours. */
  long recognised;

  /** The token of an entry that got an impossible answer once, and is being offered again. */
  long doubted;

  /** How many of the things said about it in progress records have not yet been replayed. */
  int unreplayed;

  Chain(String entity, boolean behind) {
    this.entity = entity;
    this.behind = behind;
  }

  /** Whether it is kept out of the usual batches. */
  boolean isHeld() {
    return parked || setback != null;
  }

  boolean awaitsTurn() {
    return turnToken > confirmed;
  }

  boolean isBusy() {
    return waitsFor != null || awaitsRead || isOut();
  }

  boolean isOut() {
    return inFlight || loan != null;
  }

  /** Whether its oldest unconfirmed entry is in hand. */
  boolean canSend() {
    return !fetched.isEmpty() || !fresh.isEmpty() && (!behind || followsConfirmed());
  }

  /** After a failover most chains get stale answers, and this spares each a search of the line. */
  boolean hasInHand(long token) {
    return Stream.concat(fetched.stream(), fresh.stream()).anyMatch(it -> it.token() == token);
  }

  /** Its oldest unconfirmed entries, as far as they are in hand and link up. */
  Iterator<QueueEntry> sendable() {
    Iterator<QueueEntry> inHand =
        canSend()
            ? Iterators.concat(fetched.iterator(), fresh.iterator())
            : Collections.emptyIterator();
    return new AbstractIterator<>() {
      private long last = -1;

      @Override
      protected @Nullable QueueEntry computeNext() {
        QueueEntry entry = Iterators.getNext(inHand, null);
        if (entry == null || last >= 0 && entry.previous() != last) {
          return endOfData();
        }
        last = entry.token();
        return entry;
      }
    };
  }

  /** Adds those to the batch, as far as there is room. */
  void offerTo(Batch batch, int mostEntries) {
    Iterator<QueueEntry> entries = sendable();
    for (int left = mostEntries; left > 0 && !batch.isFull() && entries.hasNext(); left--) {
      batch.add(this, entries.next());
    }
  }

  /** About how many those are, if it can send. */
  int entriesToSend() {
    return fetched.size() + (behind && !fetched.isEmpty() ? 0 : fresh.size());
  }

  QueueEntry oldestInHand() {
    return fetched.isEmpty() ? fresh.getFirst() : fetched.getFirst();
  }

  private boolean followsConfirmed() {
    return fresh.getFirst().previous() == confirmed;
  }
}
