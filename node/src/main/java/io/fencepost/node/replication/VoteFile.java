package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.OldVote;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The term and the vote. It replaces JRaft's own file, which has no checksum. */
final class VoteFile implements RaftMetaStorage {

  private final ReplicaFolder folder;
  private volatile ReplicaNote note = ReplicaNote.none();
  private volatile long term;
  private volatile PeerId votedFor = PeerId.emptyPeer();
  private volatile Predicate<PeerId> counts = vote -> true;

  /**
   * @throws DamagedDataException if the file is not what was written
   */
  VoteFile(ReplicaFolder folder) throws IOException {
    this.folder = folder;
    OldVote stored = OldVote.read(folder.vote());
    term = stored.term();
    if (!stored.address().isEmpty()) {
      PeerId vote = PeerId.parsePeer(stored.address());
      if (vote == null) {
        throw new DamagedDataException("the vote file names no node");
      }
      votedFor = vote;
    }
  }

  /**
   * A sole voter elects itself without sending anything that the guard could hold back. So it is
   * told that its vote could not be stored, and steps down.
   */
  void voteForSelfOnlyIf(PeerId self, BooleanSupplier condition) {
    counts = vote -> !vote.equals(self) || condition.getAsBoolean();
  }

  void keep(ReplicaNote note) {
    this.note = note;
    note.ballotIs(ballot(term, votedFor));
  }

  /** One number that rises with each term, and with the vote in it. */
  static long ballot(long term, PeerId vote) {
    return 2 * term + (vote.isEmpty() ? 0 : 1);
  }

  static long termOf(long ballot) {
    return ballot / 2;
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId vote) {
    if (folder.hasFailed()) {
      return false;
    }
    note.ballotWillBe(ballot(newTerm, vote));
    Path draft = folder.vote().resolveSibling("vote.new");
    try {
      try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
        out.write(new OldVote(newTerm, vote.isEmpty() ? "" : vote.toString()).encode());
        out.getFD().sync();
      }
      Files.move(draft, folder.vote(), StandardCopyOption.ATOMIC_MOVE);
      folder.syncNames();
    } catch (IOException e) {
      folder.fail("Could not store a vote", e);
      return false;
    }
    note.ballotIs(ballot(newTerm, vote));
    term = newTerm;
    votedFor = vote.copy();
    return counts.test(vote);
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public boolean setVotedFor(PeerId vote) {
    return setTermAndVotedFor(term, vote);
  }

  /** Always a synced term. Any thread may ask. */
  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
