package io.fencepost.node.backup;

import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.protocol.FollowedBackup;
import io.fencepost.protocol.FollowedBackupList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The folders that {@code backup create --follow} has filled from this cluster, for an erasure to
 * wait for. They outlast a restart. Any thread but a loop may call it.
 */
public final class FollowedBackups {
  private final Path file;

  FollowedBackups(Path file) {
    this.file = file;
  }

  public synchronized List<FollowedBackup> all() throws IOException {
    try {
      return FollowedBackupList.parseFrom(Files.readAllBytes(file)).getBackupsList();
    } catch (NoSuchFileException | InvalidProtocolBufferException noneOrDamaged) {
      // Damage must stop no backup. The other nodes know them too, and each follower tells again.
      return List.of();
    }
  }

  public synchronized void note(FollowedBackup news) throws IOException {
    List<FollowedBackup> known = all();
    List<FollowedBackup> next = new ArrayList<>();
    FollowedBackup merged = news;
    for (FollowedBackup each : known) {
      if (each.getFolder().equals(news.getFolder())) {
        merged = latestOf(each, news);
      } else {
        next.add(each);
      }
    }
    if (!known.contains(merged)) {
      next.add(merged);
      write(next);
    }
  }

  public synchronized void forget(List<String> folders) throws IOException {
    List<FollowedBackup> next = new ArrayList<>(all());
    if (next.removeIf(it -> folders.contains(it.getFolder()))) {
      write(next);
    }
  }

  /** Both are of one folder. */
  public static FollowedBackup latestOf(FollowedBackup one, FollowedBackup other) {
    return one.toBuilder()
        .setBegunMs(Math.max(one.getBegunMs(), other.getBegunMs()))
        .setAloneMs(Math.max(one.getAloneMs(), other.getAloneMs()))
        .build();
  }

  private void write(List<FollowedBackup> backups) throws IOException {
    MoreFiles.createParentDirectories(file);
    byte[] bytes = FollowedBackupList.newBuilder().addAllBackups(backups).build().toByteArray();
    Path draft = Files.write(file.resolveSibling("followed.next"), bytes);
    DurableFiles.sync(draft);
    DurableFiles.rename(draft, file);
  }
}
