package io.fencepost.node.salvage;

import com.google.common.io.MoreFiles;
import io.fencepost.protocol.Charter;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The groups in which this node takes no part, because an override may go on from its copy of them.
 * Whatever it acknowledged after making that copy would be lost. A seal lasts through restarts,
 * until the charter lists a further override. Any thread may call it.
 */
public final class Seals {
  private final Path folder;
  private final Set<String> names = ConcurrentHashMap.newKeySet();

  public Seals(Path shards) {
    folder = shards.resolve("sealed");
    try {
      MoreFiles.listFiles(folder).forEach(file -> names.add(file.getFileName().toString()));
    } catch (NoSuchFileException neverSealed) {
      // The first seal makes the folder.
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + folder, e);
    }
  }

  /** It never blocks. */
  public boolean hold(Charter charter, int group) {
    return !names.isEmpty() && names.contains(prefixOf(charter) + group);
  }

  /** Returns once they are durable. */
  public synchronized void add(Charter charter, List<Integer> groups) throws IOException {
    DurableFolders.create(folder);
    for (int group : groups) {
      Files.write(folder.resolve(prefixOf(charter) + group), new byte[0]);
      names.add(prefixOf(charter) + group);
    }
    SetAside.sync(folder);
  }

  /** Those that the charter has ended. */
  public synchronized void tidyUp(Charter charter) throws IOException {
    for (String name : names) {
      if (!name.startsWith(prefixOf(charter))) {
        Files.deleteIfExists(folder.resolve(name));
        names.remove(name);
      }
    }
  }

  private static String prefixOf(Charter charter) {
    return "override-" + (charter.getOverridesCount() + 1) + ".shard-";
  }
}
