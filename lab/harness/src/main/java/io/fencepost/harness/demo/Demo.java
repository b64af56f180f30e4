package io.fencepost.harness.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts a real cluster, does its worst to it, and tells the story as it goes. */
public final class Demo {
  private static final int NODE_HEAP_MEGABYTES = 512;

  private final Narrator narrator;
  private final List<Act> acts =
      List.of(
          new LostUpdate(),
          new SafeHandOver(),
          new FrozenWriter(),
          new DatabaseOutage(),
          new NodeCrash(),
          new Convoy(),
          new FinalCheck());

  public Demo(PrintWriter out, boolean colour) {
    narrator = new Narrator(out, colour);
  }

  /** Whether everything went as it should. If not, the logs are kept. */
  public boolean run() throws IOException {
    Path folder = Files.createTempDirectory("fencepost-demo-");
    Thread onInterrupt = new Thread(() -> abandon(folder), "demo-clean-up");
    Runtime.getRuntime().addShutdownHook(onInterrupt);
    try (LocalCluster cluster = startCluster(folder)) {
      Stage stage = new Stage(cluster, new Audit(), narrator);
      for (int i = 0; i < acts.size(); i++) {
        narrator.heading((i + 1) + ". " + acts.get(i).title());
        acts.get(i).play(stage, narrator);
      }
    } catch (RuntimeException e) {
      narrator.check(false, "The demo runs to its end. It stopped at %s", e);
    }
    if (!cancel(onInterrupt)) {
      return false;
    }
    if (narrator.allChecksHeld()) {
      delete(folder);
      narrator.end(
          "All is well. For a cluster of your own: ./fencepost cluster up --dir /tmp/fencepost");
    } else {
      narrator.end("The demo FAILED. Its logs and data are in " + folder);
    }
    return narrator.allChecksHeld();
  }

  private LocalCluster startCluster(Path folder) {
    narrator.heading("Fencepost");
    narrator.explain(
        """
        A hospital keeps each patient in many databases, and many writers change them at once.
        What follows happens live, to real processes with real sockets and disks, in about a
        minute. Starting them in %s ...
        """,
        folder);
    List<String> databases = new ArrayList<>(Stage.DATABASES);
    databases.add(Stage.UNPROTECTED_DATABASE);
    LocalCluster cluster =
        LocalCluster.start(
            folder,
            ClusterSpec.builder()
                .databases(databases)
                .nodeHeapMegabytes(NODE_HEAP_MEGABYTES)
                .build());
    for (ClusterProcess node : cluster.nodes()) {
      narrator.event(node.name(), "Fencepost node at %s, pid %d", node.url(), node.pid());
    }
    for (ClusterProcess store : cluster.databases()) {
      narrator.event(store.name(), "database at %s, pid %d", store.address(), store.pid());
    }
    return cluster;
  }

  /** Runs on Ctrl-C, while the acts go on. */
  private void abandon(Path folder) {
    narrator.end("Interrupted. Cleaning up.");
    LocalCluster.killAllBeforeExit();
    delete(folder);
  }

  /** False if the hook is already running. */
  private static boolean cancel(Thread shutdownHook) {
    try {
      return Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      return false;
    }
  }

  private static void delete(Path folder) {
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
