package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.IdentifyRequest;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.ImportBookmark;
import io.fencepost.protocol.ImportGrpc;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementGrpc;
import io.fencepost.protocol.PlacementState;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.wire.Messages;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.grpc.MethodDescriptor;
import io.grpc.StatusException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Nothing that a node does not know gets past its doors, and so into a log or a stamp. */
final class UnknownFieldsTest {
  private static final UnknownFieldSet NESTED = nested(97);
  private static final Member MEMBER = Member.newBuilder().setName("a").build();
  private static final List<Charter> SHARED = new CopyOnWriteArrayList<>();
  private static final ClaimedPorts PORTS = new ClaimedPorts();
  private static final Peers PEERS = new Peers(AllowedHosts.ANY);

  private static final ApiServer SERVER =
      new ApiServer(
          new UnfoundedNode() {
            @Override
            public CompletableFuture<Identity> share(Charter charter) {
              SHARED.add(charter);
              return super.share(charter);
            }

            @Override
            public Identity identity() {
              return Identity.newBuilder()
                  .setMember(MEMBER.toBuilder().setUnknownFields(NESTED))
                  .build();
            }
          },
          ConnectionPolicy.DEFAULT,
          new InetSocketAddress(InetAddress.getLoopbackAddress(), PORTS.get(0)),
          List.of(),
          2);

  @BeforeAll
  static void start() {
    SERVER.start();
  }

  @AfterAll
  static void stop() {
    PEERS.close();
    SERVER.close();
    PORTS.close();
  }

  @Test
  void aFrameLosesThem() throws StatusException {
    Part part = Part.newBuilder().setDatabase("records").build();

    assertThat(inAFrame(patchOf(part.toBuilder().setUnknownFields(NESTED).build())))
        .containsExactly(patchOf(part));
  }

  @Test
  void aCallLosesThemAndSoDoesItsAnswer() {
    Charter.Builder charter = Charter.newBuilder().addMembers(MEMBER);
    Charter known = charter.build();
    charter.getMembersBuilder(0).setUnknownFields(NESTED);
    call(AdminGrpc.getShareMethod(), charter.build());

    assertThat(SHARED).containsExactly(known);
    assertThat(
            call(AdminGrpc.getIdentifyMethod(), IdentifyRequest.getDefaultInstance()).getMember())
        .isEqualTo(MEMBER);
  }

  @Test
  void anOrderThatHasAnyIsRefusedRatherThanHalfCarriedOut() {
    ControlRequest control =
        ControlRequest.newBuilder()
            .setControl(QueueControl.newBuilder().setUnknownFields(NESTED))
            .build();
    PlacementChange change =
        PlacementChange.newBuilder()
            .setAddDatabase(Database.newBuilder().setUnknownFields(NESTED))
            .build();

    assertThatThrownBy(() -> call(AdminGrpc.getControlMethod(), control))
        .hasMessageContaining("FAILED_PRECONDITION: This node does not know that command");
    assertThatThrownBy(() -> call(PlacementGrpc.getChangeMethod(), change))
        .hasMessageContaining("FAILED_PRECONDITION: This node does not know that command");
  }

  @Test
  void endlessListsAreRefusedBeforeTheyAreBuilt() {
    Update half =
        Update.newBuilder()
            .addAllParts(Collections.nCopies(Messages.MAX_ELEMENTS / 2, Part.getDefaultInstance()))
            .build();
    Request commit =
        Request.newBuilder()
            .setCommit(Commit.newBuilder().addUpdates(half).addUpdates(half))
            .build();
    AdoptRequest packed =
        AdoptRequest.newBuilder()
            .setBookmark(
                ImportBookmark.newBuilder()
                    .addAllLeaps(Collections.nCopies(Messages.MAX_ELEMENTS + 1, 0L)))
            .build();

    assertThatThrownBy(() -> inAFrame(commit)).hasMessageContaining("INVALID_ARGUMENT");
    assertThatThrownBy(() -> call(CoordinatorGrpc.getCallMethod(), commit))
        .hasMessageContaining("Its lists have more than");
    assertThatThrownBy(() -> call(ImportGrpc.getAdoptMethod(), packed))
        .hasMessageContaining("Its lists have more than");
  }

  @Test
  void anEntryInWhichAnEarlierVersionStoredThemIsRead() throws InvalidProtocolBufferException {
    LogEntry.Builder entry = LogEntry.newBuilder();
    Part.Builder part =
        entry.addIntentsBuilder().addReceiptsBuilder().getSavedBuilder().addPartsBuilder();
    LogEntry known = entry.build();
    part.setUnknownFields(NESTED);
    byte[] stored = entry.build().toByteArray();

    assertThat(Messages.parseStored(LogEntry.parser(), CodedInputStream.newInstance(stored)))
        .isEqualTo(known);
    assertThat(Messages.nestsTooDeeply(LogEntry.parser(), stored)).isTrue();
    assertThat(Messages.nestsTooDeeply(LogEntry.parser(), known.toByteArray())).isFalse();
    assertThat(Messages.nestsTooDeeply(LogEntry.parser(), new byte[] {-1})).isFalse();
  }

  /** So whatever is built from known fields can be parsed, and a leader need not try each entry. */
  @Test
  void nothingThatIsStoredCanNestDeeplyWithoutThem() {
    for (Descriptor type :
        List.of(
            LogEntry.getDescriptor(),
            ShardImage.getDescriptor(),
            PlacementState.getDescriptor(),
            Identity.getDescriptor())) {
      assertShallow(type, 0);
    }
  }

  private static void assertShallow(Descriptor type, int depth) {
    assertThat(depth).as(type.getFullName()).isLessThan(20);
    type.getFields().stream()
        .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
        .forEach(field -> assertShallow(field.getMessageType(), depth + 1));
  }

  private static Request patchOf(Part part) {
    return Request.newBuilder().setPatch(Patch.newBuilder().addParts(part)).build();
  }

  private static List<Request> inAFrame(Request request) throws StatusException {
    ByteString body = request.toByteString();
    ByteBuffer frame = ByteBuffer.allocate(5 + body.size()).put((byte) 0).putInt(body.size());
    body.copyTo(frame);
    List<Request> read = new ArrayList<>();
    new GrpcFrames().read(frame.array(), read::add);
    return read;
  }

  private static <Q, A> A call(MethodDescriptor<Q, A> method, Q question) {
    return PEERS.call("127.0.0.1:" + PORTS.get(0), method, question, Duration.ofMinutes(2)).join();
  }

  private static UnknownFieldSet nested(int depth) {
    return depth == 0
        ? UnknownFieldSet.getDefaultInstance()
        : UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addGroup(nested(depth - 1)).build())
            .build();
  }
}
