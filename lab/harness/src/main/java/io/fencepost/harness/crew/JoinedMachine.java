package io.fencepost.harness.crew;

import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;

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
  public Map<String, String> host(List<String> databases, Workload workload, String node)
      throws IOException {
    work.send(new Message.Host(databases, workload, node));
    return work.receive(Message.Hosted.class).addresses();
  }

  @Override
  public void connect(Workload workload, String endpoints, Share share) throws IOException {
    work.send(new Message.Connect(workload, endpoints, share));
    work.receive(Message.Done.class);
  }

  @Override
  public void preload() throws IOException {
    work.send(new Message.Preload());
    work.receive(Message.Done.class);
  }

  @Override
  public Played play(Round round) throws IOException {
    long zeroMicros = round.zeroMicros() + clock.aheadMicros();
    work.send(new Message.Play(new Round(round.workload(), round.firstStream(), zeroMicros)));
    Message.Recorded recorded = work.receive(Message.Recorded.class);
    return new Played(
        recorded.faults().stream().map(fault -> fault.injected(clock.toNear())).toList(),
        recorded.effort());
  }

  @Override
  public String layOut(Summons summons) throws IOException {
    work.send(new Message.LayOut(summons));
    return work.receive(Message.LaidOut.class).address();
  }

  @Override
  public void fetch(Workload workload, List<String> machines, Share entities) throws IOException {
    work.send(new Message.Fetch(workload, machines, entities));
    work.receive(Message.Done.class);
  }

  @Override
  public <A> A ask(Question<A> question) throws IOException {
    work.send(new Message.Ask(question));
    work.receive(Message.Done.class);
    return work.receiveJson(question.answerType());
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

  private long askTime() throws IOException {
    clockLink.out.write(0);
    clockLink.out.flush();
    return clockLink.in.readLong();
  }
}
