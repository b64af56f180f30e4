package io.fencepost.harness.crew;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import java.util.List;
import java.util.Map;

/**
 * All that the machines of a benchmark can say to each other. The times of a round are the
 * joiner's.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Message.Hello.class),
  @JsonSubTypes.Type(Message.Host.class),
  @JsonSubTypes.Type(Message.Hosted.class),
  @JsonSubTypes.Type(Message.Connect.class),
  @JsonSubTypes.Type(Message.Preload.class),
  @JsonSubTypes.Type(Message.Play.class),
  @JsonSubTypes.Type(Message.Recorded.class),
  @JsonSubTypes.Type(Message.LayOut.class),
  @JsonSubTypes.Type(Message.LaidOut.class),
  @JsonSubTypes.Type(Message.Fetch.class),
  @JsonSubTypes.Type(Message.Ask.class),
  @JsonSubTypes.Type(Message.Done.class),
  @JsonSubTypes.Type(Message.Failed.class),
  @JsonSubTypes.Type(Message.Leave.class)
})
sealed interface Message {
  /** Opens each of a joiner's two connections. The one for its clock carries nothing else. */
  record Hello(String joiner, Offer offer, boolean forClock) implements Message {}

  record Host(List<String> databases, Workload workload, String node) implements Message {}

  record Hosted(Map<String, String> addresses) implements Message {}

  record Connect(Workload workload, String endpoints, Share share) implements Message {}

  record Preload() implements Message {}

  record Play(Round round) implements Message {}

  record Recorded(List<TimedFault> faults, Effort effort) implements Message {}

  record LayOut(Summons summons) implements Message {}

  record LaidOut(String address) implements Message {}

  record Fetch(Workload workload, List<String> machines, Share entities) implements Message {}

  /** The answer follows a {@link Done}. */
  record Ask(Question<?> question) implements Message {}

  record Done() implements Message {}

  record Failed(String reason) implements Message {}

  record Leave(boolean clean) implements Message {}
}
