package io.fencepost.harness.crew;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.traffic.Share;
import io.fencepost.harness.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** All that the machines of a benchmark can say to each other. Times are the joiner's. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(Message.Hello.class),
  @JsonSubTypes.Type(Message.Host.class),
  @JsonSubTypes.Type(Message.Hosted.class),
  @JsonSubTypes.Type(Message.Connect.class),
  @JsonSubTypes.Type(Message.Preload.class),
  @JsonSubTypes.Type(Message.Play.class),
  @JsonSubTypes.Type(Message.Recorded.class),
  @JsonSubTypes.Type(Message.Done.class),
  @JsonSubTypes.Type(Message.Failed.class),
  @JsonSubTypes.Type(Message.Leave.class)
})
sealed interface Message {
  /** Opens each of a joiner's two connections. The one for its clock carries nothing else. */
  record Hello(String joiner, Offer offer, boolean forClock) implements Message {}

  record Host(List<String> databases, List<Fault> faults, String node) implements Message {}

  record Hosted(Map<String, String> addresses) implements Message {}

  record Connect(Workload workload, String endpoints, Share share) implements Message {}

  record Preload() implements Message {}

  record Play(Round round) implements Message {}

  /** A history follows. */
  record Recorded(List<TimedFault> faults, Effort effort) implements Message {}

  record Done() implements Message {}

  record Failed(String reason) implements Message {}

  record Leave(boolean clean) implements Message {}

  /** An {@link InjectedFault} in times that mean something on another machine. */
  record TimedFault(
      Fault fault, List<String> victims, long beganMicros, long inForceMicros, long endedMicros) {
    static TimedFault of(InjectedFault injected) {
      return new TimedFault(
          injected.fault(),
          injected.victims(),
          HistoryClock.fromNanoTime(injected.beganNanos()),
          HistoryClock.fromNanoTime(injected.inForceNanos()),
          HistoryClock.fromNanoTime(injected.endedNanos()));
    }

    InjectedFault injected(LongUnaryOperator toNear) {
      return new InjectedFault(
          fault,
          victims,
          HistoryClock.toNanoTime(toNear.applyAsLong(beganMicros)),
          HistoryClock.toNanoTime(toNear.applyAsLong(inForceMicros)),
          HistoryClock.toNanoTime(toNear.applyAsLong(endedMicros)));
    }
  }
}
