package io.fencepost.node.erasure;

import io.fencepost.raft.log.EntryPlace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a node's data folder may hold entities' values. A folder that it does not know counts as
 * holding them. Files come and go while it looks.
 */
record ValueFiles(Path shards) {
  private static final Pattern OF_SHARD = Pattern.compile("shard-\\d+");
  private static final Pattern KNOWN =
      Pattern.compile("log|kept|lent|erasing|sealed|placement.*|shard-\\d+");
  private static final Pattern SEGMENT = Pattern.compile("\\d+-.*\\.segment");
  private static final Pattern OF_STATE = Pattern.compile(".*\\.(sst|blob|spare)");

  Path log() {
    return shards.resolve("log");
  }

  Path kept() {
    return shards.resolve("kept");
  }

  Path lent() {
    return shards.resolve("lent");
  }

  Path links() {
    return shards.resolve("erasing");
  }

  static boolean isSegment(String name) {
    return SEGMENT.matcher(name).matches();
  }

  boolean hasSegmentUpTo(long sequence) {
    return in(log(), name -> isSegment(name) && EntryPlace.sequenceOf(name) <= sequence)
        .findAny()
        .isPresent();
  }

  /** The files that the node replaces or lets expire by itself. */
  List<Path> inUse() {
    List<Path> files = new ArrayList<>();
    in(log(), name -> !name.startsWith("format-")).forEach(files::add);
    for (Path shard : shardFolders()) {
      in(shard.resolve("state"), OF_STATE.asMatchPredicate()).forEach(files::add);
      under(snapshotsOf(shard)).forEach(files::add);
    }
    Stream.concat(under(kept()), under(lent())).forEach(files::add);
    return files;
  }

  /** The snapshots that are being made, copied or lent, which may yet get further files. */
  List<Path> drafts() {
    return Stream.concat(
            in(lent(), any -> true),
            shardFolders().stream()
                .flatMap(shard -> in(snapshotsOf(shard), name -> name.startsWith("temp-"))))
        .toList();
  }

  /** The folders that have been set aside. They may be the only copy of other entities' updates. */
  List<Path> leftovers() {
    Path data = shards.resolveSibling("");
    List<Path> found = new ArrayList<>();
    in(data, name -> name.startsWith("set-aside")).forEach(found::add);
    in(data.resolve("backup"), any -> true).forEach(found::add);
    in(shards, KNOWN.asMatchPredicate().negate()).forEach(found::add);
    for (Path shard : shardFolders()) {
      in(shard, name -> !name.equals("state") && !name.equals("replica")).forEach(found::add);
      in(shard.resolve("replica"), name -> !name.equals("snapshots")).forEach(found::add);
    }
    found.removeIf(it -> !Files.isDirectory(it) || under(it).findAny().isEmpty());
    return found;
  }

  /** All that values may have been deleted from. */
  List<Path> folders() {
    Path data = shards.resolveSibling("");
    return Stream.concat(Stream.of(data, data.resolve("backup")), tree(shards))
        .filter(Files::isDirectory)
        .toList();
  }

  private List<Path> shardFolders() {
    return in(shards, OF_SHARD.asMatchPredicate()).toList();
  }

  private static Path snapshotsOf(Path shard) {
    return shard.resolve("replica").resolve("snapshots");
  }

  private static Stream<Path> under(Path folder) {
    return tree(folder).filter(Files::isRegularFile);
  }

  private static Stream<Path> tree(Path root) {
    return Files.isDirectory(root)
        ? Stream.concat(Stream.of(root), in(root, any -> true).flatMap(ValueFiles::tree))
        : Stream.of(root);
  }

  private static Stream<Path> in(Path folder, Predicate<String> names) {
    List<Path> entries = new ArrayList<>();
    try (DirectoryStream<Path> listing = Files.newDirectoryStream(folder)) {
      listing.forEach(entries::add);
    } catch (NoSuchFileException gone) {
      return Stream.empty();
    } catch (DirectoryIteratorException e) {
      throw new UncheckedIOException(e.getCause());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries.stream().filter(it -> names.test(it.getFileName().toString()));
  }
}
