package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.io.MoreFiles;
import io.fencepost.node.DeadeningProxy;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PeerWire.CopyRequest;
import io.fencepost.protocol.PeerWire.LentFile;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B copies a's snapshot. */
class CopyTest extends Stations {
  private static final int PARTS = 10;
  private static final byte[] LARGE = noise(PARTS * Parts.BYTES - 3, 1);

  private final AtomicInteger fetchedParts = new AtomicInteger();
  @TempDir Path folder;
  private Path lent;
  private Path draft;
  private Path earlier;
  private DeadeningProxy toB;
  private Station a;
  private Station b;

  @BeforeEach
  void lendASnapshot() throws IOException {
    outlastStalls();
    lent = Files.createDirectory(folder.resolve("lent"));
    earlier = Files.createDirectory(folder.resolve("earlier"));
    draft = folder.resolve("draft");
    Files.write(lent.resolve("1.rows"), LARGE);
    toB = new DeadeningProxy(ports.get(1));
    Charter charter = charter(ports.get(0), toB.port());
    b = start(charter, 1);
    a = start(charter, 0);
    a.lent = () -> Optional.of(lent);
    beforePart(0, () -> {});
    awaitLines(a, b);
  }

  @AfterEach
  void closeProxy() throws IOException {
    toB.close();
  }

  @Test
  void theDraftEndsUpWithTheSameFilesAndNoOthers() throws IOException {
    Files.write(lent.resolve("empty"), new byte[0]);
    Files.writeString(lent.resolve("CURRENT"), "new");
    Files.writeString(Files.createDirectories(draft).resolve("CURRENT"), "new and longer");
    Files.writeString(draft.resolve("stale"), "x");

    assertCopied(fetch(0));
  }

  @Test
  void aListOfFilesMayBeLongerThanAFrame() throws IOException {
    String longName = "n".repeat(190);
    for (int number = 0; number * longName.length() <= Frame.MOST_HEAD_BYTES; number++) {
      Files.createFile(lent.resolve(longName + number));
    }

    assertCopied(fetch(0));
  }

  @Test
  void aCopyGoesOnOverNewConnections() throws IOException {
    beforePart(4, toB::deadenConnections);

    assertCopied(fetch(0));
    assertThat(fetchedParts).hasValue(PARTS);
  }

  @Test
  void aDeadLenderEndsTheCopyAndTheNextOneResumes() throws IOException {
    beforePart(4, a::close);
    assertFails(fetch(0), "does not answer");

    a = start(0);
    a.lent = () -> Optional.of(lent);
    awaitLines(a, b);

    assertCopied(fetch(0));
    assertThat(fetchedParts).hasValue(PARTS + 1);
  }

  @Test
  void anEqualFileOfAnEarlierSnapshotIsLinkedAndNotSent() throws IOException {
    Path own = Files.write(earlier.resolve("1.rows"), LARGE);

    assertCopied(fetch(0));
    assertThat(Files.isSameFile(own, draft.resolve("1.rows"))).isTrue();
    assertThat(fetchedParts).hasValue(0);
  }

  @Test
  void anotherReplicasFileOfThatNameAndSizeIsNeitherTakenNorChanged() throws IOException {
    byte[] other = LARGE.clone();
    other[other.length - 1]++;
    Path own = Files.write(earlier.resolve("1.rows"), other);

    assertCopied(fetch(0));
    assertThat(own).hasBinaryContent(other);
  }

  @Test
  void aLinkedFileIsNotWrittenEvenIfItIsTheBeginningOfTheWantedOne() throws IOException {
    Path own = Files.write(earlier.resolve("1.rows"), Arrays.copyOf(LARGE, 100));
    Files.createLink(Files.createDirectories(draft).resolve("1.rows"), own);

    assertCopied(fetch(0));
    assertThat(own).hasSize(100);
  }

  @Test
  void aFileThatIsReplacedInMidCopyIsNotMixedIn() throws IOException {
    Path later = Files.createDirectory(folder.resolve("later"));
    Files.write(later.resolve("1.rows"), noise(LARGE.length, 2));
    Files.setLastModifiedTime(lent.resolve("1.rows"), FileTime.fromMillis(0));
    beforePart(4, () -> a.lent = () -> Optional.of(later));
    assertFails(fetch(0), "no longer has");

    lent = later;
    assertCopied(fetch(0));
  }

  @Test
  void aCopyThatRunsOutOfRoomGivesBackWhatItTook() {
    b.hasRoom = lacking -> lacking > LARGE.length / 2;

    assertFails(fetch(0), "no room");
    assertThat(draft).isEmptyDirectory();
  }

  @Test
  void aCopyThatWasCalledOffLeavesItsDraftBeforeTheNextEntersIt() throws IOException {
    CompletableFuture<Void> goOn = new CompletableFuture<>();
    beforePart(4, goOn::join);
    CompletableFuture<Void> first = fetch(0);
    until(() -> fetchedParts.get() == 4);

    first.cancel(false);
    CompletableFuture<Void> second = fetch(0);
    goOn.complete(null);

    assertCopied(second);
    assertThat(fetchedParts).hasValue(PARTS + 1);
  }

  @Test
  void aSmallCopyWaitsBehindNoLargeOne() throws IOException {
    CompletableFuture<Boolean> goOn = new CompletableFuture<>();
    b.hasRoom = lacking -> lacking < 100 || (fetchedParts.incrementAndGet() > 0 && goOn.join());
    try {
      for (int group = 0; group < 2; group++) {
        draft = folder.resolve("draft-" + group);
        CompletableFuture<Void> unused = fetch(group);
      }
      until(() -> fetchedParts.get() == 2);
      lent = earlier;
      a.lent = () -> Optional.of(earlier);
      draft = folder.resolve("small");
      Files.writeString(lent.resolve("charter"), "small");

      assertCopied(fetch(2));
    } finally {
      goOn.complete(false);
    }
  }

  @Test
  void neitherEndTakesANameThatLeadsOutOfTheFolder() {
    for (String name : List.of("", ".", "..", "../x", "/x", "a/b", "a\0")) {
      LentFile file = LentFile.newBuilder().setName(name).build();

      assertThatExceptionOfType(CopyException.class).isThrownBy(() -> Copy.namesOf(List.of(file)));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Lender.check(CopyRequest.newBuilder().setFile(file).build()));
    }
  }

  /** The first is number 1. Parts that are only compared do not count. */
  private void beforePart(int number, Runnable action) {
    b.hasRoom =
        lacking -> {
          if (fetchedParts.incrementAndGet() == number) {
            action.run();
          }
          return true;
        };
  }

  private CompletableFuture<Void> fetch(int group) {
    Snapshot snapshot = Snapshot.founding(new Position(1, 5), Members.of(Set.of(a.id, b.id)));
    return b.transport.fetch(a.id, group, Station.HISTORY, snapshot, draft, List.of(earlier));
  }

  private void assertCopied(CompletableFuture<Void> copy) throws IOException {
    assertThat(copy).succeedsWithin(PATIENCE);
    assertThat(MoreFiles.listFiles(draft)).hasSameSizeAs(MoreFiles.listFiles(lent));
    for (Path file : MoreFiles.listFiles(lent)) {
      assertThat(Files.mismatch(file, draft.resolve(file.getFileName())))
          .as("where the copy of %s differs", file.getFileName())
          .isNegative();
    }
  }

  private static void assertFails(CompletableFuture<Void> copy, String why) {
    assertThat(copy)
        .failsWithin(PATIENCE)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(CopyException.class)
        .withMessageContaining(why);
  }
}
