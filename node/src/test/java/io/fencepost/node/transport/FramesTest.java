package io.fencepost.node.transport;

import static io.fencepost.node.transport.Ear.A;
import static io.fencepost.node.transport.Ear.B;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.protocol.PeerWire.Letter;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Members;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState.Loss;
import io.fencepost.raft.Restarts;
import io.fencepost.raft.Snapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final long TERM = 1L << 52;
  private static final Position EARLY = new Position(2, 10);
  private static final Position LATE = new Position(3, 20);
  private static final Members MEMBERS =
      Members.of(Set.of(A), Set.of(B), Set.of(new NodeId("c")), Set.of(new NodeId("d")));
  private static final Configuration SETTLED = new Configuration(EARLY, MEMBERS);
  private static final Configuration LATER = new Configuration(LATE, Members.of(Set.of(A, B)));
  private static final List<Entry> ENTRIES =
      List.of(
          new Entry(new Position(2, 11), ByteString.copyFromUtf8("ab"), null),
          new Entry(new Position(3, 12), ByteString.EMPTY, MEMBERS),
          new Entry(new Position(TERM, 13), ByteString.copyFromUtf8("cde"), null));

  static final List<Envelope> ENVELOPES =
      Stream.of(
              new Message.Append(TERM, 4, EARLY, ENTRIES, 9),
              new Message.Append(TERM, 4, Position.NONE, List.of(), 0),
              new Message.Accepted(TERM, 4, 13, 9, true),
              new Message.Accepted(TERM, 4, 13, 9, false),
              new Message.Rejected(TERM, -1, EARLY),
              new Message.Offer(TERM, 4, new Snapshot(LATE, SETTLED)),
              new Message.Check(TERM, 0),
              new Message.Checked(TERM, 6),
              new Message.PreVote(TERM, LATE),
              new Message.PreVoted(TERM, true),
              new Message.PreVoted(TERM, false),
              new Message.VoteRequest(TERM, LATE),
              new Message.Voted(TERM, true),
              new Message.Voted(TERM, false),
              new Message.TakeOver(TERM),
              new Message.WantsLead(TERM),
              new Message.Stopping(TERM),
              new Message.Question(-5, true),
              new Message.Question(5, false),
              new Message.Answer(
                  -5,
                  TERM,
                  LATE,
                  EARLY,
                  SETTLED,
                  List.of(LATER),
                  null,
                  null,
                  true,
                  false,
                  ByteString.copyFromUtf8("witnesses")),
              new Message.Answer(
                  5,
                  1,
                  LATE,
                  EARLY,
                  SETTLED,
                  List.of(),
                  Position.NONE,
                  Loss.UNBOUNDED,
                  false,
                  true,
                  ByteString.copyFromUtf8("witnesses")),
              new Message.Answer(
                  5,
                  1,
                  LATE,
                  EARLY,
                  SETTLED,
                  List.of(),
                  LATE,
                  new Loss(Position.NONE),
                  false,
                  true,
                  ByteString.copyFromUtf8("witnesses")))
          .map(it -> new Envelope(A, B, -7, new Restarts(ImmutableSortedMap.of(B, 2L)), it))
          .toList();

  private static final Frame APPEND = Letters.seal(3, ENVELOPES.get(0));

  @Test
  void everyKindOfMessageComesBackEqualHoweverItsBytesAreCut() {
    Ear ear = Ear.greeted();
    for (Envelope envelope : ENVELOPES) {
      for (byte each : Ear.bytesOf(Letters.seal(Integer.MAX_VALUE, envelope))) {
        ear.hear(new byte[] {each});
      }
    }

    assertThat(ear.heard).isEqualTo(ENVELOPES);
    assertThat(ear.heard.stream().<Class<?>>map(it -> it.message().getClass()))
        .containsAll(Stream.of(Message.class.getClasses()).filter(Class::isRecord).toList());
  }

  @Test
  void afterAnyFlippedBitNothingMoreIsHeard() {
    for (int bit = 0; bit < Byte.SIZE * APPEND.bytes(); bit++) {
      byte[] bytes = Bytes.concat(Ear.bytesOf(APPEND), Ear.bytesOf(APPEND));
      bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));

      assertThat(Ear.greeted().hear(bytes).heard).as("bit %d", bit).isEmpty();
    }
  }

  @Test
  void aLengthBeyondItsBoundIsRefusedBeforeItsBytesCome() {
    assertThat(new Ear(new AtomicLong()).hear(prefix(8 << 10, 1)).refusal).contains("too long");
    assertThat(Ear.greeted().hear(prefix(Frame.MOST_BYTES + 1, 1)).isOpen()).isFalse();
    assertThat(Ear.greeted().hear(prefix(Frame.MOST_BYTES, 2 << 20)).isOpen()).isFalse();
    assertThat(Ear.greeted().hear(prefix(Frame.MOST_BYTES, 1)).isOpen()).isTrue();
  }

  @Test
  void unfinishedFramesShareOneBudgetAndWhoeverPassesItIsClosed() {
    AtomicLong room = new AtomicLong(3 << 20);
    byte[] unfinished = Bytes.concat(prefix(Frame.MOST_BYTES, 1), new byte[2 << 20]);

    assertThat(Ear.greeted(room).hear(unfinished).isOpen()).isTrue();
    assertThat(Ear.greeted(room).hear(unfinished).isOpen()).isFalse();

    assertThat(room).hasValue((3 << 20) - unfinished.length);
  }

  @Test
  void nothingIsHeardBeforeAGreeting() {
    Ear ear = new Ear(new AtomicLong()).hear(APPEND);

    assertThat(ear.heard).isEmpty();
    assertThat(ear.refusal).contains("no greeting");
  }

  @Test
  void aLetterThatNoReplicaWouldSendClosesTheConnection() {
    List<Consumer<Letter.Builder>> flaws =
        List.of(
            Letter.Builder::clearMessage,
            letter -> letter.setGroup(-1),
            letter -> letter.setTerm(Long.MAX_VALUE),
            letter -> letter.setTerm(TERM - 1),
            letter -> letter.getAppendBuilder().setTerms(0, 1),
            letter -> letter.getAppendBuilder().addTerms(TERM),
            letter -> letter.getAppendBuilder().setCommitIndex(-1),
            letter -> letter.getAppendBuilder().setCommandBytes(0, 1),
            letter -> letter.getAppendBuilder().setCommandBytes(0, -1),
            letter -> letter.getAppendBuilder().setCommandBytes(0, Integer.MAX_VALUE));
    for (Consumer<Letter.Builder> flaw : flaws) {
      Head.Builder head = APPEND.head().toBuilder();
      flaw.accept(head.getLetterBuilder());

      Ear ear = Ear.greeted().hear(new Frame(head.build(), APPEND.load()));

      assertThat(ear.heard).as("%s", head).isEmpty();
      assertThat(ear.isOpen()).isFalse();
    }
  }

  private static byte[] prefix(int bytes, int headBytes) {
    return ByteBuffer.allocate(Frame.PREFIX_BYTES).putInt(bytes).putInt(headBytes).array();
  }
}
