package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.fencepost.node.convert.LogRecovery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Folders as an earlier version left them, after an entry that it could not parse. */
class PardonTest {
  @TempDir Path data;
  private ReplicaFolder folder;

  @BeforeEach
  void create() throws IOException {
    folder = new ReplicaFolder(data.resolve("replica"));
    folder.create();
  }

  @Test
  void aReplicaThatWasMarkedForThatEntryIsSound() throws IOException {
    log("first", Values.TOO_DEEP, "last");
    markAsAnEarlierVersion();
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.isMarkedDamaged()).isFalse();
  }

  @Test
  void oneThatWasSetAsideComesBack() throws IOException {
    setAside();
    log();
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.setAside()).isEmpty();
    assertThat(folder.isMarkedDamaged() || folder.isMarkedRebuilding()).isFalse();
    assertThat(new LogRecovery(folder.log(), folder.syncedEnd()).index.nextIndex()).isEqualTo(3);
  }

  @Test
  void butNeverInPlaceOfOneThatHasStoredSomethingSince() throws IOException {
    setAside();
    log("since");
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.setAside()).isPresent();
    assertThat(new LogRecovery(folder.log(), folder.syncedEnd()).index.nextIndex()).isEqualTo(2);
  }

  @Test
  void norOnceTheReplicaThatWasRebuiltInItsPlaceIsLost() throws IOException {
    setAside();
    log("since");
    folder.markKept();
    Pardon.grantIfDue(folder, new Values());
    folder.deleteReplica();
    folder.create();
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.setAside()).isPresent();
    assertThat(new LogRecovery(folder.log(), folder.syncedEnd()).index.nextIndex()).isEqualTo(1);
  }

  @Test
  void evenIfNoStartHasSeenItRebuilt() throws IOException {
    setAside();
    log("since");
    Pardon.grantIfDue(folder, new Values());
    folder.markKept();
    folder.deleteReplica();
    folder.create();
    Pardon.grantIfDue(folder, new Values());

    assertThat(new LogRecovery(folder.log(), folder.syncedEnd()).index.nextIndex()).isEqualTo(1);
  }

  @Test
  void orAnEarlierVersionHasRebuiltIt() throws IOException {
    setAside();
    log("since");
    Files.delete(data.resolve("replica/REBUILDING"));
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.setAside().orElseThrow().wasMarkedDamagedByEarlierVersion()).isFalse();
  }

  @Test
  void aMarkWithoutSuchAnEntryStays() throws IOException {
    log("first");
    markAsAnEarlierVersion();
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.isMarkedDamaged()).isTrue();
  }

  @Test
  void soDoesAMarkOfThisVersion() throws IOException {
    log(Values.TOO_DEEP);
    folder.markDamaged();
    Pardon.grantIfDue(folder, new Values());

    assertThat(folder.isMarkedDamaged()).isTrue();
  }

  private void setAside() throws IOException {
    log("first", Values.TOO_DEEP);
    markAsAnEarlierVersion();
    folder.moveAside();
    folder.markRebuilding();
  }

  private void markAsAnEarlierVersion() throws IOException {
    Files.createFile(data.resolve("replica/DAMAGED"));
  }

  private void log(String... values) throws IOException {
    EntryStore log = new EntryStore(folder, new Configurations());
    for (String value : values) {
      LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(log.getLastLogIndex() + 1, 1));
      entry.setData(ByteBuffer.wrap(value.getBytes(UTF_8)));
      log.appendEntry(entry);
    }
    log.close();
  }
}
