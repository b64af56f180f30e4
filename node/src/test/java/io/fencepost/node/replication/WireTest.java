package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.wire.Messages;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WireTest {
  private final Random random = new Random(0);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Message> received = new CopyOnWriteArrayList<>();
  private SocketChannel near;
  private SocketChannel far;
  private Wire sender;
  private Wire receiver;

  @BeforeEach
  void connect() throws IOException {
    try (ServerSocketChannel port = ServerSocketChannel.open()) {
      near = SocketChannel.open(port.bind(new InetSocketAddress("127.0.0.1", 0)).getLocalAddress());
      far = port.accept();
    }
    sender = new Wire(near);
    receiver = new Wire(far);
    serve(sender);
  }

  @AfterEach
  void close() throws IOException {
    sender.close();
    receiver.close();
    threads.shutdown();
    near.close();
    far.close();
  }

  @Test
  void messagesOfAnySizeArriveWholeAndInOrder() {
    List<Message> sent = new ArrayList<>();
    for (int call = 0; call < 1_000; call++) {
      int[] sizes = {0, random.nextInt(40_000), (128 << 10) - random.nextInt(40), 3 << 20};
      Message message = ofBytes(sizes[random.nextInt(call % 20 == 0 ? 4 : 3)]);
      sent.add(message);
      assertThat(sender.send(call, message)).isTrue();
      if (call == 200) {
        serve(receiver); // Until now the socket was full, and the rest was queued.
      }
    }
    await().until(() -> received.size() == sent.size());
    assertThat(received.equals(sent)).isTrue();
  }

  @Test
  void aReceiverThatTakesNothingFillsTheWireAndBlocksNobody() {
    Message large = ofBytes(12 << 20);
    int accepted = 0;
    while (accepted < 100 && sender.send(accepted, large)) {
      accepted++;
    }
    assertThat(accepted).isBetween(2, 20);
    serve(receiver);
    await().until(() -> sender.send(0, ofBytes(0)));
  }

  @Test
  void beyondTheBudgetTheWireThatHasLeftMostUnreadIsClosed() {
    for (int call = 0; call < 5; call++) {
      sender.send(call, ofBytes(12 << 20));
    }
    Set<Wire> wires = Set.of(sender, receiver);

    PeerServer.closeBeyond(64 << 20, wires);
    assertThat(sender.send(0, ofBytes(0))).isTrue();
    PeerServer.closeBeyond(8 << 20, wires);
    assertThat(sender.send(0, ofBytes(0))).isFalse();
    assertThat(receiver.send(0, ofBytes(0))).isTrue();
  }

  @Test
  void aFlippedBitClosesTheWireUnheard() throws IOException {
    ByteBuffer frame = Frames.encode(1, ofBytes(100), new byte[0]);
    near.write(frame.put(50, (byte) (frame.get(50) ^ 1)));
    assertThatThrownBy(() -> receiver.serve((call, message) -> received.add(message)))
        .hasMessageContaining("checksum");
    assertThat(received).isEmpty();
    assertThat(receiver.send(1, ofBytes(0))).isFalse();
  }

  @Test
  void aFrameOfANewerVersionIsRefusedWithTheReason() throws IOException {
    ByteBuffer frame = Frames.encode(1, ofBytes(100), new byte[0]).put(Frames.VERSION_AT, (byte) 2);
    near.write(frame.putInt(Integer.BYTES, Frames.checksum(frame)));
    assertThatThrownBy(() -> receiver.serve((call, message) -> received.add(message)))
        .hasMessageContaining("version 2")
        .hasMessageContaining("Upgrade this node");
    assertThat(received).isEmpty();
  }

  @Test
  void aHeaderReservesNothingAndAFrameThatStallsIsDropped() throws IOException {
    near.write(ByteBuffer.allocate(Frames.HEADER_BYTES).putInt(0, 64 << 20));
    int usualBytes = receiver.inboxBytes();
    Wire.Receiver watcher =
        new Wire.Receiver() {
          @Override
          public void received(long call, Message message) {}

          @Override
          public void looked() {
            assertThat(receiver.inboxBytes()).as("the inbox").isEqualTo(usualBytes);
          }
        };

    assertThatThrownBy(() -> receiver.serve(watcher))
        .hasMessageContaining("in the middle of a message");
  }

  @Test
  void aMessageLosesItsUnknownFields() throws IOException {
    Message plain = ofBytes(100);
    UnknownFieldSet padding =
        UnknownFieldSet.newBuilder()
            .addField(15, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    Message padded = plain.toBuilder().setUnknownFields(padding).build();

    assertThat(Frames.decode(Frames.encode(1, padded, new byte[0]))).isEqualTo(plain);
  }

  @Test
  void anEndlessListIsRefusedBeforeItIsBuilt() throws IOException {
    Message endless =
        ReplicaMark.newBuilder()
            .addAllMembers(nCopies(Messages.MAX_ELEMENTS + 1, NamedNode.getDefaultInstance()))
            .build();
    ByteBuffer frame = Frames.encode(1, endless, new byte[0]);

    assertThatThrownBy(() -> Frames.decode(frame)).hasMessageContaining("elements");
  }

  @Test
  void soIsAnEnumThatIsGivenWithoutEnd() throws IOException {
    UnknownFieldSet.Field.Builder types = UnknownFieldSet.Field.newBuilder();
    nCopies(Messages.MAX_ELEMENTS, 999).forEach(types::addVarint);
    UnknownFieldSet padding =
        UnknownFieldSet.newBuilder().addField(EntryMeta.TYPE_FIELD_NUMBER, types.build()).build();
    EntryMeta entry = EntryMeta.newBuilder().setUnknownFields(padding).buildPartial();
    Message endless = AppendEntriesRequest.newBuilder().addEntries(entry).buildPartial();
    ByteBuffer frame = Frames.encode(1, endless, new byte[0]);

    assertThatThrownBy(() -> Frames.decode(frame)).hasMessageContaining("elements");
  }

  /** JRaft's classes would copy the list of peers anew for each repeat. */
  @Test
  void soIsASnapshotThatIsDescribedWithoutEnd() throws IOException {
    ByteString meta = SnapshotMeta.newBuilder().addPeers("a").buildPartial().toByteString();
    UnknownFieldSet.Field.Builder metas = UnknownFieldSet.Field.newBuilder();
    nCopies(Messages.MAX_ELEMENTS, meta).forEach(metas::addLengthDelimited);
    UnknownFieldSet padding =
        UnknownFieldSet.newBuilder()
            .addField(InstallSnapshotRequest.META_FIELD_NUMBER, metas.build())
            .build();
    Message endless = InstallSnapshotRequest.newBuilder().setUnknownFields(padding).buildPartial();
    ByteBuffer frame = Frames.encode(1, endless, new byte[0]);

    assertThatThrownBy(() -> Frames.decode(frame)).hasMessageContaining("too long");
  }

  private void serve(Wire wire) {
    Future<?> unused =
        threads.submit(
            () -> {
              wire.serve((call, message) -> received.add(message));
              return null;
            });
  }

  private Message ofBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return GetFileResponse.newBuilder().setEof(true).setData(ByteString.copyFrom(bytes)).build();
  }
}
