package io.fencepost.client;

import io.fencepost.protocol.DatabaseDelivery;
import io.fencepost.protocol.DeliveryReport;
import java.util.List;

/**
 * What had become of a saved update when a wait for it ended.
 *
 * @param databases one for each that was waited for
 */
public record Deliveries(List<Delivery> databases) {
  /** Whatever the state, the update is saved, so never send it again. */
  public enum State {
    /** The database has committed it. */
    APPLIED,
    /** It, or an earlier update of the entity, is held back. It arrives if the cause is mended. */
    PARKED,
    /** An operator has given it up. */
    GIVEN_UP,
    /** The database has lost it, or an operator has passed over it. */
    LOST,
    /** It is not known to have arrived yet. */
    TIMED_OUT
  }

  /**
   * @param reason why it is parked, such as {@code REJECTED} or {@code CONFLICT}, or else empty
   * @param parkedToken the update that holds the entity's others back, or 0
   */
  public record Delivery(String database, State state, String reason, long parkedToken) {}

  public Deliveries {
    databases = List.copyOf(databases);
  }

  /** Whether every one of the databases has applied it. */
  public boolean delivered() {
    return databases.stream().allMatch(it -> it.state() == State.APPLIED);
  }

  static Deliveries of(DeliveryReport report) {
    return new Deliveries(
        report.getDatabasesList().stream()
            .map(
                it ->
                    new Delivery(
                        it.getDatabase(), stateOf(it), it.getReason(), it.getParkedToken()))
            .toList());
  }

  static Deliveries timedOut(List<String> databases) {
    return new Deliveries(
        databases.stream().map(it -> new Delivery(it, State.TIMED_OUT, "", 0)).toList());
  }

  private static State stateOf(DatabaseDelivery delivery) {
    return switch (delivery.getState()) {
      case APPLIED -> State.APPLIED;
      case PARKED -> State.PARKED;
      case GIVEN_UP -> State.GIVEN_UP;
      case LOST -> State.LOST;
      case TIMED_OUT, UNRECOGNIZED -> State.TIMED_OUT;
    };
  }
}
