package io.fencepost.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What replicas say to each other. */
public sealed interface Message {
  /** Whether a node that has no replica of the shard should open an empty one to receive it. */
  default boolean callsForReplica() {
    return false;
  }

  /** A message of Raft proper, whose sender is in that term. */
  sealed interface InTerm extends Message {
    long term();
  }

  /** One that counts towards a quorum, and so is void once its sender has restarted. */
  sealed interface Promise extends Message {}

  /** A leader's, to a replica that should hold its log. */
  sealed interface Replication extends InTerm {
    /** Comes back in the reply, so that the leader can tell late replies to an earlier try. */
    long attempt();

    @Override
    default boolean callsForReplica() {
      return true;
    }
  }

  /** Would the receiver vote for that log in the term after the sender's? */
  record PreVote(long term, Position last) implements InTerm {
    @Override
    public boolean callsForReplica() {
      return true;
    }
  }

  record PreVoted(long term, boolean granted) implements InTerm {}

  record VoteRequest(long term, Position last) implements InTerm {}

  record Voted(long term, boolean granted) implements InTerm, Promise {}

  /** The leader has stepped down for the receiver, which should stand at once. */
  record TakeOver(long term) implements InTerm {}

  /** A follower asks its leader to hand over. Asking proves that messages pass both ways. */
  record WantsLead(long term) implements InTerm {}

  /** The sender is about to stop, and its next start would wait for a silent peer. */
  record Stopping(long term) implements InTerm {}

  record Append(long term, long attempt, Position previous, List<Entry> entries, long commitIndex)
      implements Replication {}

  /** The leader no longer holds the entries that the receiver needs. */
  record Offer(long term, long attempt, Snapshot snapshot) implements Replication {}

  /**
   * The sender has synced the leader's log up to that index.
   *
   * @param sound whether it has also reached its floor
   */
  record Accepted(long term, long attempt, long index, long commitIndex, boolean sound)
      implements InTerm, Promise {}

  /**
   * @param hint the sender's last entry that may still be in the leader's log
   */
  record Rejected(long term, long attempt, Position hint) implements InTerm {}

  /** Is the sender still the leader? */
  record Check(long term, long round) implements InTerm {}

  record Checked(long term, long round) implements InTerm, Promise {}

  /**
   * The restart guard's question. Every replica answers it, whatever its role.
   *
   * @param round a random number, so that no answer from before a start passes for a later one
   * @param awaited whether the sender needs this answer, and does not only look for the members
   */
  record Question(long round, boolean awaited) implements Message {
    @Override
    public boolean callsForReplica() {
      return awaited;
    }
  }

  /**
   * All of it is synced.
   *
   * @param last of its log
   * @param committed the latest entry that it knows to be committed
   * @param settled the latest configuration that it knows to be committed
   * @param later the configurations after that in its log
   * @param floor what its log must still reach, {@link Position#NONE} if nothing, or null if it has
   *     not yet learned that
   * @param idle whether it has a log, but cannot stand
   * @param isReopened whether its start was {@link Start#REOPENED}
   * @param witnesses as in {@link RaftHost#witnesses}
   */
  record Answer(
      long round,
      long term,
      Position last,
      Position committed,
      Configuration settled,
      List<Configuration> later,
      @Nullable Position floor,
      ReplicaState.@Nullable Loss loss,
      boolean idle,
      boolean isReopened,
      ByteString witnesses)
      implements Promise {}
}
