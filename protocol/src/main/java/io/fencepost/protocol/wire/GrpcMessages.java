package io.fencepost.protocol.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Message;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.PlacementChange;
import io.grpc.ForwardingServerCallListener;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/** Makes gRPC parse with {@link Messages}. */
public final class GrpcMessages {
  private interface Reader {
    Object read(Message type, byte[] bytes) throws IOException;
  }

  /** A request's bytes, until they are parsed. */
  private static final class Unparsed {
    private final Message type;
    private byte[] bytes;

    Unparsed(Message type, byte[] bytes) {
      this.type = type;
      this.bytes = bytes;
    }

    Message take() {
      byte[] taken = bytes;
      bytes = new byte[0];
      try {
        return readRequest(type, taken);
      } catch (IOException malformed) {
        throw isNot(type, malformed);
      }
    }
  }

  private static final class Parsing extends ForwardingServerCallListener<Object> {
    private ServerCall.Listener<Object> handler;

    Parsing(ServerCall.Listener<Object> handler) {
      this.handler = handler;
    }

    @Override
    protected ServerCall.Listener<Object> delegate() {
      return handler;
    }

    @Override
    public void onMessage(Object request) {
      handler.onMessage(((Unparsed) request).take());
    }

    @Override
    public void onHalfClose() {
      try {
        handler.onHalfClose();
      } catch (RuntimeException refusal) {
        // gRPC's own listener lets go of the request only if the method returns.
        handler = new ServerCall.Listener<>() {};
        throw refusal;
      }
    }
  }

  private GrpcMessages() {}

  /** The same service, whose requests have no unknown fields and no endless lists. */
  public static ServerServiceDefinition guardRequests(ServerServiceDefinition service) {
    ServerServiceDefinition.Builder guarded =
        ServerServiceDefinition.builder(service.getServiceDescriptor().getName());
    service.getMethods().forEach(method -> guarded.addMethod(guardRequests(method)));
    return guarded.build();
  }

  /**
   * Armeria keeps what a marshaller returns until some time after the call, when nothing counts it
   * any more. So it gets only an {@link Unparsed}, and the request goes to the handler alone.
   */
  @SuppressWarnings("unchecked") // The handler is given only what the method's own type parses.
  private static <Q, A> ServerMethodDefinition<Object, A> guardRequests(
      ServerMethodDefinition<Q, A> definition) {
    ServerMethodDefinition<Object, A> any = (ServerMethodDefinition<Object, A>) definition;
    MethodDescriptor<Object, A> method = any.getMethodDescriptor();
    return ServerMethodDefinition.create(
        method.toBuilder()
            .setRequestMarshaller(with(method.getRequestMarshaller(), Unparsed::new))
            .build(),
        (call, headers) -> new Parsing(any.getServerCallHandler().startCall(call, headers)));
  }

  /** The same method, whose answers have no unknown fields. A report may have long lists. */
  public static <Q, A> MethodDescriptor<Q, A> guardAnswers(MethodDescriptor<Q, A> method) {
    Reader reader =
        (type, bytes) ->
            Messages.parseStored(type.getParserForType(), CodedInputStream.newInstance(bytes));
    return method.toBuilder()
        .setResponseMarshaller(with(method.getResponseMarshaller(), reader))
        .build();
  }

  private static Message readRequest(Message type, byte[] bytes) throws IOException {
    // An operator must not hear that an order was carried out if part of it was dropped.
    if ((type instanceof ControlRequest || type instanceof PlacementChange)
        && Messages.hasUnknownFields(type, bytes)) {
      throw Status.FAILED_PRECONDITION
          .withDescription("This node does not know that command. Upgrade all the nodes first.")
          .asRuntimeException();
    }
    return Messages.parseReceived(type, bytes, 0, bytes.length);
  }

  /** The result is no {@link PrototypeMarshaller}, whose messages Armeria would parse itself. */
  @SuppressWarnings("unchecked") // A message's parser makes messages of its own class.
  private static <T> Marshaller<T> with(Marshaller<T> usual, Reader reader) {
    Message type =
        (Message) Objects.requireNonNull(((PrototypeMarshaller<T>) usual).getMessagePrototype());
    return new Marshaller<>() {
      @Override
      public InputStream stream(T message) {
        return usual.stream(message);
      }

      @Override
      public T parse(InputStream stream) {
        try {
          return (T) reader.read(type, stream.readAllBytes());
        } catch (IOException malformed) {
          throw isNot(type, malformed);
        }
      }
    };
  }

  private static RuntimeException isNot(Message type, IOException malformed) {
    return Status.INVALID_ARGUMENT
        .withDescription(
            "A message is not a %s: %s"
                .formatted(type.getDescriptorForType().getFullName(), malformed.getMessage()))
        .asRuntimeException();
  }
}
