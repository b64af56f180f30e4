package io.fencepost.node.api;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.common.stream.NoopSubscriber;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.api.WaitingRoom.Seat;
import io.fencepost.node.routing.AnswerRoom;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Response;
import io.netty.util.AsciiString;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;

/**
 * One HTTP or gRPC call's share of {@link Admission}, from its head until its answer has left or
 * never will. Any thread may charge it. All else happens on the call's event loop.
 */
final class Ticket implements AnswerRoom {
  private static final AttributeKey<Ticket> OF_CALL = AttributeKey.valueOf(Ticket.class, "ticket");

  /**
   * What a piece of a body costs beside its own bytes, which may be a single one. The same for a
   * header.
   */
  private static final int PIECE_OVERHEAD_BYTES = 64;

  /** An answer of this size is part of a call's overhead, so it is never refused. */
  private static final int SMALL_ANSWER_BYTES = 2048;

  /** As a message, and as the bytes that are written. */
  private static final int COPIES_OF_AN_ANSWER = 2;

  /** In HTTP/1 each wait holds a connection, and those may run out before the memory does. */
  private static final int MAX_WAITING_CONNECTIONS = ApiServer.MAX_CONNECTIONS / 4 * 3;

  private final Admission admission;
  private final Admission.Account account;
  private final HttpConnection connection;
  private final ServiceRequestContext context;
  private final HttpRequest request;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private boolean isBodyRead;
  private boolean isStream;
  private boolean wasAnswered;
  private int checksOverdue;
  private long writingBytes;

  // The lock guards the rest.
  private long takenBytes;
  private long borrowedBytes;
  private long answerBytes;
  private boolean hasRoomToInflate;
  private @Nullable Seat seat;
  private boolean closed;

  Ticket(Admission admission, HttpConnection connection, ServiceRequestContext context) {
    this.admission = admission;
    account = admission.accountOf(context.remoteAddress().getHostString());
    this.connection = connection;
    this.context = context;
    request = context.request();
    context.setAttr(OF_CALL, this);
    add(Math.max(Admission.CALL_OVERHEAD_BYTES, 2 * headBytes()), /* mayWait= */ true);
    // Not the whole log, which also waits for what gRPC has promised to add to it.
    context.log().whenAvailable(RequestLogProperty.RESPONSE_END_TIME).thenRun(this::close);
  }

  static Ticket of(ServiceRequestContext context) {
    return requireNonNull(context.attr(OF_CALL));
  }

  /** Charges whatever the route answers, and drops a body that it does not ask for at once. */
  HttpResponse serve(HttpService route) {
    HttpResponse response;
    try {
      response = route.serve(context, request);
    } catch (Exception refusal) {
      response = HttpResponse.ofFailure(refusal);
    }
    if (!isBodyRead) {
      request.subscribe(NoopSubscriber.get(), context.eventLoop());
    }
    return isStream ? response : response.peekData(data -> sending(data.length()));
  }

  /**
   * The request, but the cost of each piece of its body is passed on as that piece arrives. Asked
   * for a whole body, Armeria would gather it all first and peek only then, so this hides from it
   * that the pieces come from a request.
   */
  HttpRequest asItArrives(IntConsumer costs) {
    HttpRequest counted =
        request.peekData(data -> costs.accept(PIECE_OVERHEAD_BYTES + data.length()));
    Publisher<HttpObject> pieces =
        reader -> {
          isBodyRead = true;
          counted.subscribe(reader, context.eventLoop());
        };
    return HttpRequest.of(request.headers(), pieces);
  }

  /** From here on an {@link Exchange} counts and times what the call holds. */
  void beginStream() {
    isStream = true;
    isBodyRead = true;
  }

  /** So many of the call's bytes are now on their way to the socket. */
  void writing(long bytes) {
    if (!over.isDone()) {
      long moreBytes = bytes - writingBytes;
      writingBytes = bytes;
      connection.writing(moreBytes);
    }
  }

  /** The stream has been dropped, and what remains of it is as any answer. */
  void endStream() {
    isStream = false;
    writing(0);
  }

  synchronized boolean tryAdd(long bytes, boolean mayWait) {
    if (closed || !account.tryTake(borrowedBytes + bytes, mayWait)) {
      return false;
    }
    takenBytes += borrowedBytes + bytes;
    borrow(-borrowedBytes);
    return true;
  }

  /** A compressed message may come to any size, and is kept until its call ends. */
  synchronized boolean tryAddRoomToInflate() {
    hasRoomToInflate = hasRoomToInflate || tryAdd(Limits.MAX_MESSAGE_BYTES, /* mayWait= */ false);
    return hasRoomToInflate;
  }

  /** The message has been charged at its true size. */
  synchronized void giveBackRoomToInflate() {
    if (hasRoomToInflate && !closed) {
      hasRoomToInflate = false;
      takenBytes -= Limits.MAX_MESSAGE_BYTES;
      account.giveBack(Limits.MAX_MESSAGE_BYTES);
    }
  }

  /** Whether the call may wait for those databases, with all that it holds. Ask only once. */
  synchronized boolean tryWaitFor(List<String> databases) {
    if (databases.isEmpty()) {
      return true;
    }
    WaitingRoom room = admission.waitingRoom();
    long leastBytes =
        context.sessionProtocol().isMultiplex() ? 0 : room.bytesOfOneIn(MAX_WAITING_CONNECTIONS);
    Seat wanted = Seat.of(databases, Math.max(takenBytes, leastBytes));
    seat = !closed && room.tryTake(wanted) ? wanted : null;
    return seat != null;
  }

  @Override
  public synchronized boolean tryHold(Response answer) {
    if (answer.getSerializedSize() <= SMALL_ANSWER_BYTES) {
      return true;
    }
    long bytes = (long) COPIES_OF_AN_ANSWER * answer.getSerializedSize();
    if (!connection.hasRoomForAnswers() || !tryAdd(bytes, /* mayWait= */ answer.hasRecord())) {
      return false;
    }
    answerBytes += bytes;
    connection.holdAnswer(bytes);
    return true;
  }

  /** For how many checks in a row the node has waited for the request's end, or for a reader. */
  int countOverdue() {
    boolean isAnswered = context.log().isAvailable(RequestLogProperty.RESPONSE_HEADERS);
    boolean waits = !isStream && (isAnswered || request.isOpen());
    checksOverdue = !waits ? 0 : isAnswered == wasAnswered ? checksOverdue + 1 : 1;
    wasAnswered = isAnswered;
    return checksOverdue;
  }

  CompletableFuture<Void> whenOver() {
    return over;
  }

  void close() {
    giveAllBack();
    writing(0);
    over.complete(null);
  }

  private synchronized void giveAllBack() {
    if (!closed) {
      closed = true;
      account.giveBack(takenBytes);
      borrow(-borrowedBytes);
      connection.holdAnswer(-answerBytes);
      if (seat != null) {
        admission.waitingRoom().leave(seat);
      }
    }
  }

  private synchronized void sending(int bytes) {
    long paidBytes = Math.max(writingBytes, Math.max(SMALL_ANSWER_BYTES, answerBytes));
    writing(writingBytes + bytes);
    add(writingBytes - paidBytes, /* mayWait= */ false);
  }

  /** For what cannot be refused. */
  synchronized void add(long bytes, boolean mayWait) {
    if (bytes > 0 && !closed && !tryAdd(bytes, mayWait)) {
      borrow(bytes);
    }
  }

  private void borrow(long bytes) {
    borrowedBytes += bytes;
    connection.borrow(bytes);
  }

  private int headBytes() {
    int bytes = 0;
    for (Map.Entry<AsciiString, String> header : request.headers()) {
      bytes += PIECE_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }
}
