package io.fencepost.node.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.compare.Expected;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.CompareRequest;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A repair leaves a row alone whose value the database has not lost. */
class IntactRowTest {
  private static final ByteString HELD = ByteString.copyFromUtf8("1");
  private static final ByteString LATER = ByteString.copyFromUtf8("2");
  private static final List<QueuedEvent> CHARGE =
      List.of(QueuedEvent.newBuilder().setType("charge").build());

  @Test
  void aLostEventDoesNotHaveThePartWrittenAgain() {
    Expected expected = new Expected("a", 6, 5, HELD, false, 6, false, Optional.empty());

    Write write = repair(expected, 5, NextUpdate.NONE, CompareRequest.newBuilder());

    assertThat(write.getKind()).isEqualTo(Write.Kind.TOKEN_ONLY);
    assertThat(write.getToken()).isEqualTo(6);
  }

  @Test
  void aLostFenceLetsNoLaterPartOvertakeAnEvent() {
    assertEventGoesFirst(0, CompareRequest.newBuilder().setOnlyFenceLost(true));
  }

  @Test
  void aLostUpdateLetsNoLaterPartOvertakeAnEvent() {
    assertEventGoesFirst(4, CompareRequest.newBuilder());
  }

  private static void assertEventGoesFirst(long held, CompareRequest.Builder word) {
    Expected expected = new Expected("a", 7, 7, LATER, false, 5, true, Optional.empty());
    QueueEntry event =
        new QueueEntry(0, "a", 6, 5, false, 0, 0, ByteString.EMPTY, null, CHARGE, true);
    QueueEntry part = new QueueEntry(1, "a", 7, 6, false, 0, 0, LATER, null, List.of(), false);
    NextUpdate next =
        new NextUpdate(Optional.of(part), false, NextUpdate.Passed.NONE, List.of(event));

    Write write = repair(expected, held, next, word);

    assertThat(write.getKind()).isEqualTo(Write.Kind.TOKEN_ONLY);
    assertThat(write.getToken()).isEqualTo(6);
    assertThat(write.getEventsList()).hasSize(1);
  }

  private static Write repair(
      Expected expected, long held, NextUpdate next, CompareRequest.Builder word) {
    HeldRow row = HeldRow.newBuilder().setEntity("a").setToken(held).setValue(HELD).build();
    Pair pair = new Pair(expected, row, ByteString::equals);
    return Repair.restoring(
            pair, next, /* asEvent= */ true, Database.getDefaultInstance(), word.build())
        .write();
  }
}
