package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.node.Stalls;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Room;
import io.fencepost.node.log.ReplicatedLog;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.targets.ConnectionPolicy;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a test, with one replica, and the ways in which its disk can go wrong. */
final class Site {
  final Member member;
  final Path folder;
  private final Charter charter;

  /** Gets each new state before it hears anything. */
  Consumer<Values> onStart = fresh -> {};

  private FailureLatch latch = new FailureLatch();
  private Optional<Path> notes = Optional.empty();
  private volatile @Nullable Replication replication;
  private volatile @Nullable ReplicatedLog log;
  private volatile Values state = new Values();

  Site(Charter charter, Member member, Path folder) {
    this.charter = charter;
    this.member = member;
    this.folder = folder;
  }

  void found() {
    start(charter, true);
  }

  void start() {
    start(charter, false);
  }

  void start(Charter as, boolean founding) {
    replication = listen(as);
    open(as.getShards(0), founding);
  }

  /** Starts as a node does, with no hint of whether it should have a replica. */
  void boot() {
    ShardLayout layout = charter.getShards(0);
    state = new Values();
    log = null;
    Replication started = listen(charter);
    replication = started;
    if (started.recover(layout.getId(), folder)) {
      open(layout, false);
    }
    started.whenWanted(
        group -> {
          if (group == layout.getId() && !hasReplica()) {
            open(layout, false);
          }
        });
  }

  private Replication listen(Charter as) {
    Health health = health();
    latch = health.latch();
    return Replication.start(as, member, "127.0.0.1", ConnectionPolicy.DEFAULT, health, notes);
  }

  /** Without this, each start is one after a reboot. Returns their folder. */
  Path keepNotes() throws IOException {
    notes =
        Optional.of(Files.createDirectories(folder.resolveSibling(member.getName() + ".notes")));
    return notes.get();
  }

  void failDisk() {
    latch.trip("A sync failed", new IOException());
  }

  void reboot() throws IOException {
    stop();
    MoreFiles.deleteDirectoryContents(keepNotes(), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private Health health() {
    return new Health(
        member.getName(), folder.resolveSibling("probe"), () -> new Room(Long.MAX_VALUE, 0, false));
  }

  private void open(ShardLayout layout, boolean founding) {
    Values fresh = new Values();
    onStart.accept(fresh);
    state = fresh;
    log = replication().open(layout, folder, founding, fresh);
  }

  boolean isUp() {
    return replication != null;
  }

  boolean hasReplica() {
    return isUp() && log != null && !state.removed;
  }

  boolean hasTombstoneOnly() throws IOException {
    return MoreFiles.listFiles(folder).equals(List.of(folder.resolve("TOMBSTONE")));
  }

  /** A leader whose clock stands still never notices that it has lost its majority. */
  void stopClock() throws ReflectiveOperationException {
    Field timer = NodeImpl.class.getDeclaredField("stepDownTimer");
    timer.setAccessible(true);
    ((RepeatedTimer) timer.get(engine())).stop();
  }

  GuardedNode engine() {
    Group group = new Group(new Roster(charter), charter.getShards(0), member);
    return (GuardedNode) NodeManager.getInstance().get(group.id(), Group.peer(group.self()));
  }

  void stop() {
    if (replication != null) {
      replication.close();
      replication = null;
    }
  }

  /** As the command does, it tries again until it has heard from all who are not silent. */
  List<Integer> override(String... silent) {
    return Sites.await()
        .until(
            () -> replication().overrideGuard(List.of(silent)),
            response -> response.getUnheardCount() == 0)
        .getShardsList();
  }

  boolean leads() {
    return replication != null && state.term != 0;
  }

  Replication replication() {
    return requireNonNull(replication);
  }

  ReplicatedLog log() {
    return requireNonNull(log);
  }

  ReplicaReport report() {
    return log().report();
  }

  Values state() {
    return state;
  }

  List<String> values() {
    return state.values;
  }

  void propose(String value) {
    log().propose(state.term, value.getBytes(UTF_8));
  }

  void cutTo(Site other, Class<?> requests) {
    Stalls.stopOutlasting();
    Network.CUTS.add(new Network.Cut(folder + "/", other.member.getReplicationAddress(), requests));
  }

  void healTo(Site other) {
    Network.CUTS.removeIf(
        cut ->
            cut.fromFolder().equals(folder + "/")
                && cut.toAddress().equals(other.member.getReplicationAddress()));
  }

  void wipeDisk() throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  void keepOldDisk() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.toList()) {
        Files.copy(file, oldDisk().resolve(folder.relativize(file)));
      }
    }
  }

  /** Over the other's files, of which those with no counterpart here stay. */
  void copyDiskTo(Site other) throws IOException {
    MoreFiles.deleteDirectoryContents(
        other.folder.resolve("log"), RecursiveDeleteOption.ALLOW_INSECURE);
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Files.copy(
            file,
            other.folder.resolve(folder.relativize(file)),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  void restoreOldDisk() throws IOException {
    wipeDisk();
    Files.move(oldDisk(), folder);
  }

  /** Flips a bit in the middle of the file of that name. */
  void flipBit(String name) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      Path file = files.filter(each -> each.endsWith(name)).findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
  }

  Path damagedFolder() {
    return folder.resolveSibling(member.getName() + ".damaged");
  }

  Path oldDisk() {
    return folder.resolveSibling(member.getName() + ".old");
  }
}
