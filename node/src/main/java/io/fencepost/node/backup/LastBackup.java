package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** When the last whole backup began, by this node's wall clock. It outlasts a restart. */
public final class LastBackup {
  private final Path file;
  private volatile @Nullable Long beganMillis;

  LastBackup(Path file) {
    this.file = file;
    try {
      beganMillis = Longs.tryParse(Files.readString(file));
    } catch (IOException none) {
      beganMillis = null;
    }
  }

  public synchronized void note(long ageMillis) throws IOException {
    checkArgument(ageMillis >= 0, "No backup is that old.");
    long began = System.currentTimeMillis() - ageMillis;
    if (ageMillis().orElse(Long.MAX_VALUE) > ageMillis) {
      beganMillis = began;
      MoreFiles.createParentDirectories(file);
      Path draft = Files.writeString(file.resolveSibling("last.next"), Long.toString(began));
      Files.move(draft, file, ATOMIC_MOVE);
    }
  }

  /** Empty too if the clock has since been set back to before it. It never blocks. */
  public OptionalLong ageMillis() {
    Long began = beganMillis;
    long nowMillis = System.currentTimeMillis();
    return began == null || began > nowMillis
        ? OptionalLong.empty()
        : OptionalLong.of(nowMillis - began);
  }
}
