package io.fencepost.node.convert;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.wire.Messages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** One replica's folder, and the markers in it that say how to treat its files. */
record OldFolder(Path root) {
  private static final String REBUILDING = "REBUILDING";
  private static final String DAMAGED = "DAMAGED";

  Path vote() {
    return root.resolve("vote");
  }

  Path snapshots() {
    return root.resolve("snapshots");
  }

  boolean holdsReplica() {
    return Stream.of(root.resolve("log"), vote(), snapshots()).anyMatch(Files::exists);
  }

  /** Whether it has any file that only the first engine makes. */
  boolean isOld() {
    return Stream.of("log", "vote", "TOMBSTONE").map(root::resolve).anyMatch(Files::exists);
  }

  /** Whatever lies beside it was being deleted. One that is damaged is a lost disk. */
  Optional<ReplicaMark> tombstone() throws IOException {
    return readIfSound("TOMBSTONE");
  }

  /** Present while the replica has had nothing to lose. It names nobody after a missed split. */
  Optional<ReplicaMark> founders() throws IOException {
    return MarkFile.read(root.resolve("FOUNDER"));
  }

  boolean isRebuilding() {
    return Files.exists(root.resolve(REBUILDING));
  }

  /** With the log and the vote, it bounds all that a half-rebuilt replica has promised. */
  Optional<ReplicaMark> floorOfRebuild() throws IOException {
    return Files.exists(vote()) ? readIfSound(REBUILDING) : Optional.empty();
  }

  boolean isMarkedDamaged() {
    return Files.exists(root.resolve(DAMAGED));
  }

  /**
   * The files, here or set aside, that an early version called damaged for a sound entry which it
   * could not parse. Every replica had that entry, so there may be no other copy to rebuild from.
   */
  Optional<OldFolder> wronglyCondemned(Parser<? extends Message> entries, Names names)
      throws IOException {
    OldFolder aside = new OldFolder(DurableFiles.asideOf(root));
    try {
      if (aside.stoppedEarlyVersion(entries, names) && hasStoredNothing(names)) {
        return Optional.of(aside);
      }
      return stoppedEarlyVersion(entries, names) ? Optional.of(this) : Optional.empty();
    } catch (DamagedDataException trulyDamaged) {
      return Optional.empty();
    }
  }

  /** Those versions left the marker empty. */
  private boolean stoppedEarlyVersion(Parser<? extends Message> entries, Names names)
      throws IOException {
    if (!isMarkedDamaged() || Files.size(root.resolve(DAMAGED)) > 0) {
      return false;
    }
    try (OldLog log = new OldLog(root, names)) {
      for (long index = log.last().index(); log.contains(index); index--) {
        if (Messages.nestsTooDeeply(entries, log.read(index).command().toByteArray())) {
          return true;
        }
      }
      return false;
    }
  }

  private boolean hasStoredNothing(Names names) throws IOException {
    try (OldLog log = new OldLog(root, names)) {
      return log.last().index() == 0 && OldSnapshot.latestIn(snapshots(), names).isEmpty();
    }
  }

  private Optional<ReplicaMark> readIfSound(String marker) throws IOException {
    try {
      return MarkFile.read(root.resolve(marker));
    } catch (DamagedDataException saysNothing) {
      return Optional.empty();
    }
  }
}
