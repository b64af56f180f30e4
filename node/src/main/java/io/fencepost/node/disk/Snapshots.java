package io.fencepost.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntFunction;

/** The folders of all groups' snapshots. Every call but {@link #folderOf} may block. */
public final class Snapshots {
  private static final String LIST = "file-list";
  private static final String DRAFT = "temp-";
  private static final String FORMER = "former-";
  private static final String KEPT = "snapshot_";

  private final IntFunction<Path> folderOfGroup;

  public Snapshots(IntFunction<Path> folderOfGroup) {
    this.folderOfGroup = folderOfGroup;
  }

  public static long bytesIn(Path snapshot) {
    File[] files = snapshot.toFile().listFiles();
    return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
  }

  public Path folderOf(int group, long history, long index) {
    return rootOf(group).resolve(prefixOf(history) + index);
  }

  /** A new empty folder, to be filled and then kept or abandoned. */
  public Path draft(int group) throws IOException {
    DurableFolders.create(rootOf(group));
    return Files.createDirectory(rootOf(group).resolve(DRAFT + UUID.randomUUID()));
  }

  public void abandon(Path draft) throws IOException {
    DurableFiles.deleteTree(draft);
  }

  /**
   * Makes a draft, whose files are synced, that snapshot. If a sound one is there already, it
   * stays.
   *
   * @throws DamagedDataException if the draft brings a list of its files, and differs from it
   */
  public void keep(int group, long history, long index, Path draft) throws IOException {
    Path kept = folderOf(group, history, index);
    if (isSound(kept)) {
      DurableFiles.deleteTree(draft);
      DurableFiles.sync(rootOf(group));
      return;
    }
    writeList(draft, kept);
    if (Files.exists(kept)) {
      discard(group, kept);
    }
    DurableFiles.rename(draft, kept);
  }

  /** Puts a draft of the same state in that snapshot's place. A crash leaves one or the other. */
  public void renew(int group, long history, long index, Path draft) throws IOException {
    Path kept = folderOf(group, history, index);
    if (Files.exists(kept)) {
      writeList(draft, kept);
      DurableFiles.rename(kept, kept.resolveSibling(FORMER + kept.getFileName()));
      DurableFiles.rename(draft, kept);
      settleRenewals(group);
    } else {
      abandon(draft);
    }
  }

  private void settleRenewals(int group) throws IOException {
    for (Path former : named(group, FORMER)) {
      Path kept = former.resolveSibling(former.getFileName().toString().substring(FORMER.length()));
      if (Files.exists(kept)) {
        discard(group, former);
      } else {
        DurableFiles.rename(former, kept);
      }
    }
  }

  private void writeList(Path draft, Path kept) throws IOException {
    Path list = draft.resolve(LIST);
    if (Files.exists(list)) {
      verify(draft);
      Files.delete(list); // It may be a link to that of another snapshot.
    }
    DurableFiles.sync(Files.writeString(list, listOf(draft) + kept.getFileName()));
    DurableFiles.sync(draft);
  }

  /**
   * Of tables and blobs it checks only the name and size: they are large, and have checksums.
   *
   * @throws DamagedDataException if the folder is not what was kept
   */
  public void verify(Path snapshot) throws IOException {
    if (!isSound(snapshot)) {
      throw new DamagedDataException(
          "a file of " + snapshot.getFileName() + " is missing or fails its checksum");
    }
  }

  /** Whether it stands for a state that holds nothing. */
  public boolean isBlank(Path snapshot) throws IOException {
    return MoreFiles.listFiles(snapshot).equals(List.of(snapshot.resolve(LIST)));
  }

  public void discardBefore(int group, long history, long index) throws IOException {
    for (Path kept : named(group, prefixOf(history))) {
      Long own =
          Longs.tryParse(kept.getFileName().toString().substring(prefixOf(history).length()));
      if (own != null && own < index) {
        discard(group, kept);
      }
    }
  }

  /** Keeps the group's files, if it has any, for inspection in place of any kept before. */
  public Path setAside(int group) throws IOException {
    return DurableFiles.setAside(folderOfGroup.apply(group));
  }

  public void deleteDrafts(int group) throws IOException {
    settleRenewals(group);
    for (Path draft : named(group, DRAFT)) {
      DurableFiles.deleteTree(draft);
    }
  }

  /** The list ends with the snapshot's name, so that none can pass for that of another index. */
  private static boolean isSound(Path snapshot) throws IOException {
    try {
      String list = new String(Files.readAllBytes(snapshot.resolve(LIST)), UTF_8);
      String name = snapshot.getFileName().toString();
      return name.startsWith(DRAFT)
          ? list.startsWith(listOf(snapshot))
          : list.equals(listOf(snapshot) + name);
    } catch (NoSuchFileException missing) {
      return false;
    }
  }

  /** It becomes a draft first, so that a crash leaves no half of it under its name. */
  private void discard(int group, Path kept) throws IOException {
    Path going = rootOf(group).resolve(DRAFT + UUID.randomUUID());
    DurableFiles.rename(kept, going);
    DurableFiles.deleteTree(going);
  }

  private Path rootOf(int group) {
    return folderOfGroup.apply(group).resolve("snapshots");
  }

  private List<Path> named(int group, String prefix) throws IOException {
    return Files.notExists(rootOf(group))
        ? List.of()
        : MoreFiles.listFiles(rootOf(group)).stream()
            .filter(it -> it.getFileName().toString().startsWith(prefix))
            .toList();
  }

  private static String prefixOf(long history) {
    return history == 0 ? KEPT : KEPT + history + "_";
  }

  private static String listOf(Path snapshot) throws IOException {
    StringBuilder list = new StringBuilder();
    for (Path file : new TreeSet<>(MoreFiles.listFiles(snapshot))) {
      String name = file.getFileName().toString();
      if (!name.equals(LIST)) {
        boolean large = name.endsWith(".sst") || name.endsWith(".blob");
        Object checksum = large ? "-" : MoreFiles.asByteSource(file).hash(Hashing.crc32c());
        list.append("%s %d %s\n".formatted(name, Files.size(file), checksum));
      }
    }
    return list.append("end\n").toString();
  }
}
