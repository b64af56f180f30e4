package io.fencepost.node.replication;

import io.fencepost.node.log.LogListener;
import org.jspecify.annotations.Nullable;

/**
 * Tells the listener when it leads. The engine's news and failed calls come on different threads;
 * this lock puts them in one order, so that the listener's last word is right.
 */
final class Leadership {
  /** From one {@code beganLeading} to the next {@code stoppedLeading}. A term may have several. */
  static final class Spell {
    private final long term;

    private Spell(long term) {
      this.term = term;
    }
  }

  private final LogListener listener;
  private long electedTerm;
  private volatile @Nullable Spell current;

  Leadership(LogListener listener) {
    this.listener = listener;
  }

  /** Null if the listener has already been told that it does not lead in that term. */
  @Nullable Spell spellIn(long term) {
    Spell spell = current;
    return spell != null && spell.term == term ? spell : null;
  }

  /** The term of the present spell, or 0. */
  long term() {
    Spell spell = current;
    return spell == null ? 0 : spell.term;
  }

  boolean isCurrent(Spell spell) {
    return spell == current;
  }

  synchronized void elected(long term) {
    end();
    electedTerm = term;
    resume(term);
  }

  synchronized void deposed() {
    electedTerm = 0;
    end();
  }

  /** A call of an earlier spell is ignored, so a burst of failures ends only one. */
  synchronized void callFailed(Spell spell) {
    if (isCurrent(spell)) {
      end();
    }
  }

  /**
   * Begins a new spell if a failed call ended the last, and the engine still leads in that term.
   */
  synchronized void resume(long term) {
    if (current == null && term == electedTerm) {
      current = new Spell(term);
      listener.beganLeading(term);
    }
  }

  private void end() {
    if (current != null) {
      current = null;
      listener.stoppedLeading();
    }
  }
}
