package io.fencepost.node.replication;

import com.alipay.remoting.CustomSerializerManager;
import com.alipay.remoting.DefaultCustomSerializer;
import com.alipay.remoting.InvokeContext;
import com.alipay.remoting.exception.DeserializationException;
import com.alipay.remoting.rpc.RequestCommand;
import com.alipay.remoting.rpc.ResponseCommand;
import com.alipay.remoting.rpc.protocol.RpcRequestCommand;
import com.alipay.remoting.rpc.protocol.RpcResponseCommand;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import org.jspecify.annotations.Nullable;

/** Carries calls and marks as protobuf. Bolt's default, Hessian, builds any class it is told to. */
final class CallSerializer extends DefaultCustomSerializer {
  static synchronized void register() {
    if (CustomSerializerManager.getCustomSerializer(ReplicaCall.class.getName()) == null) {
      CustomSerializerManager.registerCustomSerializer(
          ReplicaCall.class.getName(), new CallSerializer());
      CustomSerializerManager.registerCustomSerializer(
          ReplicaMark.class.getName(), new CallSerializer());
    }
  }

  @Override
  public <T extends RequestCommand> boolean serializeContent(T request, InvokeContext context) {
    request.setContent(((Message) ((RpcRequestCommand) request).getRequestObject()).toByteArray());
    return true;
  }

  @Override
  public <T extends ResponseCommand> boolean serializeContent(T response) {
    response.setContent(
        ((Message) ((RpcResponseCommand) response).getResponseObject()).toByteArray());
    return true;
  }

  @Override
  public <T extends RequestCommand> boolean deserializeContent(T request)
      throws DeserializationException {
    ((RpcRequestCommand) request)
        .setRequestObject(parse(ReplicaCall.parser(), request.getContent()));
    return true;
  }

  @Override
  public <T extends ResponseCommand> boolean deserializeContent(T response, InvokeContext context)
      throws DeserializationException {
    ((RpcResponseCommand) response)
        .setResponseObject(parse(ReplicaMark.parser(), response.getContent()));
    return true;
  }

  /** Bolt hands over null for a message of no bytes, such as the mark of an empty disk. */
  private static Object parse(Parser<?> parser, byte @Nullable [] content)
      throws DeserializationException {
    try {
      return parser.parseFrom(content == null ? new byte[0] : content);
    } catch (InvalidProtocolBufferException e) {
      throw new DeserializationException("Malformed message from a replica", e);
    }
  }
}
