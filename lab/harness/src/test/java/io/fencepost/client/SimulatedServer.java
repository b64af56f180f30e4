package io.fencepost.client;

import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An application server with a real client, and its connection to a {@link SimulatedLeader}. */
final class SimulatedServer implements Loop, Transport.Stream, Caller {
  final Fencepost client;

  private final SimulatedLeader world;
  private final String name;
  private final long oneWayMicros;
  private final RandomGenerator random;
  private LongSupplier lateMicros = () -> 0;
  private Transport.@Nullable Listener listener;
  private long lastHeardMicros;
  private long thawMicros;

  SimulatedServer(SimulatedLeader world, String name, long roundTripMicros) {
    this.world = world;
    this.name = name;
    random = new SplittableRandom(name.hashCode());
    oneWayMicros = roundTripMicros / 2;
    client =
        Fencepost.builder(SimulatedLeader.ADDRESS)
            .executor(Runnable::run)
            .connect(
                this,
                (address, beyond, opener) -> {
                  listener = opener;
                  return this;
                });
  }

  /** From now on it hears each answer so much later, and still in order. */
  void starve(LongSupplier micros) {
    lateMicros = micros;
  }

  /** It does nothing for so long, and its connection stays open. */
  void freeze(long micros) {
    thawMicros = world.nowMicros() + micros;
  }

  @Override
  public void send(Request request) {
    world.handle(oneWayMicros, Call.of(request, this));
  }

  @Override
  public void describe(DescribeRequest request) {
    world.after(
        2 * oneWayMicros, () -> Objects.requireNonNull(listener).described(SimulatedLeader.MAP));
  }

  @Override
  public void answer(Response response) {
    long nowMicros = world.nowMicros();
    lastHeardMicros = Math.max(lastHeardMicros, nowMicros + oneWayMicros + lateMicros.getAsLong());
    schedule(
        1_000 * (lastHeardMicros - nowMicros),
        () -> Objects.requireNonNull(listener).received(response));
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    world.after(
        Math.max(0, delayNanos + 999) / 1_000,
        () -> {
          if (world.nowMicros() < thawMicros) {
            world.after(thawMicros - world.nowMicros(), task);
          } else {
            task.run();
          }
        });
  }

  @Override
  public long nanos() {
    return 1_000 * world.nowMicros();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public long lagNanos() {
    return 0;
  }

  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public void close() {}
}
