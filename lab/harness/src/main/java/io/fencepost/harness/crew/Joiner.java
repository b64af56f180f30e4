package io.fencepost.harness.crew;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.cluster.Polling;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Lends this machine to a benchmark that another leads, for one run. */
public final class Joiner {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(5);
  private static final Duration LAST_WORDS = Duration.ofSeconds(5);
  private static final int CONNECT_MILLIS = 2_000;

  private final OwnMachine machine;
  private final Consumer<String> narrator;

  public Joiner(OwnMachine machine, Consumer<String> narrator) {
    this.machine = machine;
    this.narrator = narrator;
  }

  /** Returns whether the verdict was clean. */
  public boolean join(String leader) throws IOException {
    narrator.accept("Looking for " + leader);
    String name = UUID.randomUUID().toString();
    try (Link work = open(leader);
        Link clock = open(leader)) {
      work.send(new Message.Hello(name, machine.offer(), false));
      clock.send(new Message.Hello(name, machine.offer(), true));
      narrator.accept("Waiting for the other machines");
      CompletableFuture<Boolean> clean = Background.call(() -> serve(work));
      tellTime(clock);
      if (!Polling.until(LAST_WORDS, clean::isDone)) {
        throw new IOException("lost the machine " + leader + "; see what it printed");
      }
      return clean.join();
    }
  }

  private boolean serve(Link link) throws IOException, InterruptedException {
    while (true) {
      Message message = link.receive(Message.class);
      if (message instanceof Message.Leave leave) {
        return leave.clean();
      }
      try {
        answer(message, link);
      } catch (RuntimeException | IOException | Error failure) {
        link.send(new Message.Failed(String.valueOf(failure.getMessage())));
        throw failure;
      }
    }
  }

  private void answer(Message message, Link link) throws IOException, InterruptedException {
    if (message instanceof Message.Host host) {
      narrator.accept("Starting " + String.join(", ", host.databases()));
      link.send(new Message.Hosted(machine.host(host.databases(), host.workload(), host.node())));
    } else if (message instanceof Message.Connect connect) {
      narrator.accept("Connecting to " + connect.endpoints());
      machine.connect(connect.workload(), connect.endpoints(), connect.share());
      link.send(new Message.Done());
    } else if (message instanceof Message.Preload) {
      narrator.accept("Preloading");
      machine.preload();
      link.send(new Message.Done());
    } else if (message instanceof Message.Play play) {
      narrator.accept("Running " + play.round().workload().name());
      Played played = machine.play(play.round());
      List<TimedFault> faults = played.faults().stream().map(TimedFault::of).toList();
      link.send(new Message.Recorded(faults, played.effort()));
    } else {
      helpToCheck(message, link);
    }
  }

  private void helpToCheck(Message message, Link link) throws IOException {
    if (message instanceof Message.LayOut layOut) {
      link.send(new Message.LaidOut(machine.layOut(layOut.summons())));
    } else if (message instanceof Message.Fetch fetch) {
      machine.fetch(fetch.workload(), fetch.machines(), fetch.entities());
      link.send(new Message.Done());
    } else if (message instanceof Message.Ask ask) {
      narrator.accept("Checking a share of the entities");
      Object answer = machine.ask(ask.question());
      link.send(new Message.Done());
      link.sendJson(answer);
    } else {
      throw new IOException("cannot act on " + message + "; run the same version everywhere");
    }
  }

  /** Returns when the leader hangs up or falls silent. */
  private static void tellTime(Link link) {
    try {
      link.socket.setSoTimeout(Link.SILENCE_MILLIS);
      while (link.in.read() >= 0) {
        link.out.writeLong(HistoryClock.nowMicros());
        link.out.flush();
      }
    } catch (IOException lost) {
      // Whether that was too early shows on the other connection.
    }
  }

  private static Link open(String leader) throws IOException {
    HostAndPort address = HostAndPort.fromString(leader).withDefaultPort(Crew.DEFAULT_PORT);
    return new Link(
        Polling.first(LONGEST_WAIT, () -> tryToConnect(address))
            .orElseThrow(() -> new IOException("no benchmark waits for machines at " + address)));
  }

  private static Optional<Socket> tryToConnect(HostAndPort address) {
    Socket socket = new Socket(Proxy.NO_PROXY);
    try {
      socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_MILLIS);
      return Optional.of(socket);
    } catch (IOException notYet) {
      // A socket that fails to connect closes itself.
      return Optional.empty();
    }
  }
}
