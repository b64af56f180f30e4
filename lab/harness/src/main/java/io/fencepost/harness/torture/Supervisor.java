package io.fencepost.harness.torture;

import io.fencepost.harness.fault.Machine;
import io.fencepost.harness.fault.Machine.Halt;
import io.fencepost.harness.fault.Timeline;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Restarts what has halted, as a service manager would, and holds each halt to account. */
final class Supervisor implements AutoCloseable {
  private static final double POLL_SECONDS = 0.5;

  private final List<Machine> machines;
  private final Set<String> toBeRemoved = ConcurrentHashMap.newKeySet();
  private final Findings findings;
  private final Timeline timeline = new Timeline(System.nanoTime());

  Supervisor(List<Machine> machines, Findings findings) {
    this.machines = new CopyOnWriteArrayList<>(machines);
    this.findings = findings;
    timeline.run("supervisor", this::watch);
  }

  void watchAlso(Machine machine) {
    machines.add(machine);
  }

  /** Lets the node stop by itself, if it says that it has been removed. */
  void expectRemoval(String node) {
    toBeRemoved.add(node);
  }

  /** Returns how many halts there were. */
  int reportHalts() {
    List<Halt> halts = machines.stream().flatMap(machine -> machine.halts().stream()).toList();
    for (Halt halt : halts) {
      if (!halt.explained() && !isRetirement(halt)) {
        findings.violation(halt + ", which no fault explains." + halt.logTail());
      }
    }
    return halts.size();
  }

  private boolean isRetirement(Halt halt) {
    return toBeRemoved.contains(halt.process())
        && halt.logTail().contains(halt.process() + " has been removed from cluster");
  }

  private int watch() throws IOException, InterruptedException {
    int restarts = 0;
    while (timeline.pass(POLL_SECONDS)) {
      for (Machine machine : machines) {
        if (machine.restartIfHalted()) {
          restarts++;
          findings.note(machine.name() + " had halted, and is started again");
        }
      }
    }
    return restarts;
  }

  @Override
  public void close() {
    timeline.finish();
  }
}
