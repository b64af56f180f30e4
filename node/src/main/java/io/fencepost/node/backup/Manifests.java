package io.fencepost.node.backup;

import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The manifests in a writer's folder. One that rots is written again from memory. One thread calls
 * it.
 */
final class Manifests {
  private final BackupFolder folder;
  private final Consumer<String> flaws;
  private final Map<Path, BackupManifest> known = new HashMap<>();

  Manifests(BackupFolder folder, Consumer<String> flaws) {
    this.folder = folder;
    this.flaws = flaws;
  }

  Optional<BackupManifest> last() throws IOException {
    return Files.exists(folder.manifest())
        ? Optional.of(read(folder.manifest()))
        : Optional.empty();
  }

  List<BackupManifest> all() throws IOException {
    List<BackupManifest> all = new ArrayList<>();
    for (Path entry : MoreFiles.listFiles(folder.root())) {
      if (BackupFolder.isNamed(entry, BackupFolder.MANIFESTS)) {
        all.add(read(entry));
      }
    }
    return all;
  }

  void write(BackupManifest manifest, Path file) throws IOException {
    BackupFolder.createIfMissing(folder.incoming());
    Path draft = Files.createTempFile(folder.incoming(), "manifest", "", BackupFolder.OWNER_ONLY);
    DurableFiles.sync(Files.write(draft, BackupFolder.encode(manifest)));
    DurableFiles.rename(draft, file);
    known.put(file, manifest);
  }

  private BackupManifest read(Path file) throws IOException {
    try {
      BackupManifest manifest = BackupFolder.read(file);
      known.put(file, manifest);
      return manifest;
    } catch (BackupFolder.DamagedManifest damage) {
      BackupManifest remembered = known.get(file);
      if (remembered == null) {
        throw new IllegalStateException(
            damage.getMessage()
                + " Nothing can be restored from it, and nobody can tell whose backup it was. Delete that file to have its backup replaced, or give the command a new folder.",
            damage);
      }
      flaws.accept(damage.flaw);
      write(remembered, file);
      return remembered;
    }
  }
}
