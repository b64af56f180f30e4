package io.fencepost.harness.crew;

import io.fencepost.harness.check.History;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.traffic.Share;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** A {@link Joiner} as the leading machine sees it. */
final class JoinedMachine implements LoadMachine, AutoCloseable {
  private final Offer offer;
  private final Link work;
  private final Link clockLink;
  private final FarClock clock = new FarClock();

  JoinedMachine(Offer offer, Link work, Link clockLink) throws IOException {
    this.offer = offer;
    this.work = work;
    this.clockLink = clockLink;
    // A round may take any time, so it is the clock's silence that ends the wait for a lost
    // machine.
    work.socket.setSoTimeout(0);
    var unused = clock.follow(this::askTime).whenComplete((never, lost) -> close());
  }

  @Override
  public Offer offer() {
    return offer;
  }

  @Override
  public FarClock clock() {
    return clock;
  }

  @Override
  public Map<String, String> host(List<String> databases, List<Fault> faults, String node)
      throws IOException {
    work.send(new Message.Host(databases, faults, node));
    return work.receive(Message.Hosted.class).addresses();
  }

  @Override
  public void connect(Workload workload, String endpoints, Share share) throws IOException {
    work.send(new Message.Connect(workload, endpoints, share));
    work.receive(Message.Done.class);
  }

  @Override
  public History preload() throws IOException {
    work.send(new Message.Preload());
    return receivePlayed().history();
  }

  @Override
  public Played play(Round round) throws IOException {
    long zeroMicros = round.zeroMicros() + clock.aheadMicros();
    work.send(new Message.Play(new Round(round.workload(), round.firstStream(), zeroMicros)));
    return receivePlayed();
  }

  void dismiss(boolean clean) {
    try {
      work.send(new Message.Leave(clean));
    } catch (IOException gone) {
      // Its part is over, and the report does not depend on its hearing the verdict.
    }
  }

  @Override
  public void close() {
    work.close();
    clockLink.close();
  }

  private Played receivePlayed() throws IOException {
    Message.Recorded recorded = work.receive(Message.Recorded.class);
    LongUnaryOperator toNear = clock.toNear();
    return new Played(
        History.receive(work.in, toNear),
        recorded.faults().stream().map(fault -> fault.injected(toNear)).toList(),
        recorded.effort());
  }

  private long askTime() throws IOException {
    clockLink.out.write(0);
    clockLink.out.flush();
    return clockLink.in.readLong();
  }
}
