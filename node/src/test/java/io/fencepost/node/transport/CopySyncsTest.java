package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.PeerWire.CopyReply;
import io.fencepost.protocol.PeerWire.CopyRequest;
import io.fencepost.protocol.PeerWire.LentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy on the test's own thread. An earlier one has left one of its files, unsynced. */
class CopySyncsTest implements Copy.Source {
  private static final String CONTENT = "rows";

  @TempDir Path root;
  private Path draft;
  private Runnable beforeAnswer = () -> {};

  @BeforeEach
  void leaveADraft() throws IOException {
    draft = Files.createDirectory(root.resolve("draft"));
    Files.writeString(draft.resolve("left"), CONTENT);
  }

  @Test
  void eachFileIsSyncedAndThenTheFolder() throws IOException, CopyException {
    Path events = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      copyOf("left", "new").run();
      recording.stop();
      recording.dump(events);
    }

    assertThat(
            RecordingFile.readAllEvents(events).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(sync -> Path.of(sync.getString("path")))
                .filter(path -> path.startsWith(draft)))
        .as("what was synced, in order")
        .containsExactly(draft.resolve("left"), draft.resolve("new"), draft);
  }

  /** An interrupt fails the thread's next use of a file, which is the sync. */
  @Test
  void aFailedSyncFailsTheCopyAndLeavesNoFileThatCouldPassForWhole() {
    beforeAnswer = () -> Thread.currentThread().interrupt();
    try {
      assertThatIOException().isThrownBy(() -> copyOf("left").run());
    } finally {
      Thread.interrupted();
    }

    assertThat(draft).as("the draft after a failed sync").isEmptyDirectory();
  }

  @Override
  public Copies.Reply ask(CopyRequest.Builder request) {
    beforeAnswer.run();
    return new Copies.Reply(
        CopyReply.newBuilder().setHeld(!request.getHeld().isEmpty()).build(),
        ByteString.copyFromUtf8(CONTENT));
  }

  @Override
  public boolean hasRoomFor(long lackingBytes, long copiedBytes) {
    return true;
  }

  @SuppressWarnings("NullAway") // Only a real source needs the lender and the snapshot.
  private Copy copyOf(String... names) throws CopyException {
    List<LentFile> files =
        Stream.of(names)
            .map(name -> LentFile.newBuilder().setName(name).setBytes(CONTENT.length()).build())
            .toList();
    return new Copy(new Copy.Order(null, 0, 0, null, draft, List.of()), this, files);
  }
}
