package io.fencepost.node.salvage;

import io.fencepost.node.charter.CharterState;
import io.fencepost.protocol.CopySource;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import java.nio.file.Path;
import java.util.Optional;

/**
 * All that a replica holds which will take no further entry.
 *
 * @param snapshot empty if it is the blank one with which a cluster begins
 * @param members as of the snapshot
 * @param entries those after it. Reading them may throw {@link java.io.UncheckedIOException}.
 */
public record StoppedLog(
    CopySource source, Optional<Path> snapshot, Members members, Iterable<Entry> entries) {

  /** For the placement group. */
  public SalvagedCopy lastCharter() {
    CharterState state = new CharterState();
    snapshot.ifPresent(state::load);
    for (Entry entry : entries) {
      if (!entry.command().isEmpty()) {
        state.replay(entry.command().asReadOnlyByteBuffer());
      }
    }
    return SalvagedCopy.newBuilder()
        .setGroup(source.getGroup())
        .setSource(source)
        .setCharter(state.charter())
        .build();
  }
}
