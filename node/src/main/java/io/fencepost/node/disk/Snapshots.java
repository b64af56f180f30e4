package io.fencepost.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Longs;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntFunction;

/** The folders of all groups' snapshots. Every call but {@link #folderOf} may block. */
public final class Snapshots {
  private static final String LIST = "file-list";
  private static final String DRAFT = "draft-";
  private static final String KEPT = "snapshot_";

  private final IntFunction<Path> folderOfGroup;

  Snapshots(IntFunction<Path> folderOfGroup) {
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
    delete(draft);
  }

  /** Makes a draft, whose files are synced, that snapshot. If there is one already, it stays. */
  public void keep(int group, long history, long index, Path draft) throws IOException {
    Path kept = folderOf(group, history, index);
    if (Files.exists(kept)) {
      delete(draft);
    } else {
      if (Files.notExists(draft.resolve(LIST))) {
        FileDisk.sync(Files.writeString(draft.resolve(LIST), listOf(draft)));
      }
      FileDisk.sync(draft);
      Files.move(draft, kept, StandardCopyOption.ATOMIC_MOVE);
    }
    FileDisk.sync(rootOf(group));
  }

  /**
   * Of tables and blobs it checks only the name and size: they are large, and have checksums.
   *
   * @throws DamagedDataException if the folder is not what was kept
   */
  public void verify(Path snapshot) throws IOException {
    try {
      if (!Arrays.equals(
          Files.readAllBytes(snapshot.resolve(LIST)), listOf(snapshot).getBytes(UTF_8))) {
        throw new DamagedDataException(
            "a file of " + snapshot.getFileName() + " is missing or fails its checksum");
      }
    } catch (NoSuchFileException e) {
      throw new DamagedDataException("a file of " + snapshot.getFileName() + " is missing", e);
    }
  }

  /** Whether it stands for a state that holds nothing. */
  public boolean isBlank(Path snapshot) throws IOException {
    return MoreFiles.listFiles(snapshot).equals(List.of(snapshot.resolve(LIST)));
  }

  /** Each becomes a draft first, so that a crash leaves no half of one under its name. */
  public void discardBefore(int group, long history, long index) throws IOException {
    for (Path kept : named(group, prefixOf(history))) {
      Long own =
          Longs.tryParse(kept.getFileName().toString().substring(prefixOf(history).length()));
      if (own != null && own < index) {
        Path going = Files.move(kept, draft(group), StandardCopyOption.ATOMIC_MOVE);
        FileDisk.sync(rootOf(group));
        delete(going);
      }
    }
  }

  /** Keeps the group's files, if it has any, for inspection in place of any kept before. */
  public Path setAside(int group) throws IOException {
    Path folder = folderOfGroup.apply(group);
    Path aside = folder.resolveSibling(folder.getFileName() + ".damaged");
    if (Files.exists(folder)) {
      delete(aside);
      Files.move(folder, aside, StandardCopyOption.ATOMIC_MOVE);
    }
    return aside;
  }

  void deleteDrafts(int group) throws IOException {
    for (Path draft : named(group, DRAFT)) {
      delete(draft);
    }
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

  private static void delete(Path tree) throws IOException {
    if (Files.exists(tree)) {
      MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
