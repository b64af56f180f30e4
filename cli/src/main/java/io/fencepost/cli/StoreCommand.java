package io.fencepost.cli;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.fencepost.cli.entity.RecordJson;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreClient;
import io.fencepost.targets.store.StoreServer;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs and inspects a stand-in database. */
@Command(name = "store", description = "Run or inspect a stand-in database.")
final class StoreCommand {
  /** A process's first call spends part of this on loading its own classes. */
  private static final int DEADLINE_SECONDS = 30;

  /** The store that a subcommand talks to, or serves. */
  static final class Store {
    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where the store listens.")
    String address;

    <T> T call(Function<StoreClient, T> action) throws IOException {
      try (StoreClient client = new StoreClient(address, DEADLINE_SECONDS)) {
        return action.apply(client);
      } catch (StatusRuntimeException | CompletionException e) {
        Status status = Status.fromThrowable(e);
        throw new IOException(
            switch (status.getCode()) {
              case UNAVAILABLE, DEADLINE_EXCEEDED ->
                  "No answer from a store at " + address + ". Check that it runs there.";
              default -> status.getDescription();
            },
            e);
      }
    }
  }

  @Command(
      description = "Serve one stand-in database, in the foreground.",
      footer = "%nExample:%n  fencepost store serve --data /tmp/lab --address 127.0.0.1:7500")
  void serve(
      @Mixin Store store,
      @Option(
              names = "--data",
              required = true,
              paramLabel = "FOLDER",
              description = "Where it keeps its data. Created if need be.")
          Path data,
      @Option(
              names = "--also",
              paramLabel = "HOST:PORT=FOLDER",
              description =
                  "Serves a further store from this process, which costs less than one of its own.")
          @Nullable Map<String, Path> also,
      @Option(
              names = "--history",
              defaultValue = "full",
              paramLabel = "off|brief|full",
              description = "Keep no writes, each without its value, or each whole (the default).")
          HistoryMode history,
      // --tls demands a certificate of every caller. It is off because it needs certificates, so
      // give it whenever the nodes have tls. --insecure serves beyond loopback without them. It is
      // off because anybody could then read and write every row, so give it only on a closed
      // network. Neither was measured for a store alone. See
      // journal/bugs/X7-no-port-asks-who-is-there.md.
      @Option(names = "--tls", paramLabel = "FOLDER", description = "See docs/security.md.")
          Optional<Path> tls,
      @Option(names = "--insecure", description = "Serves anybody, also beyond loopback.")
          boolean insecure)
      throws IOException, InterruptedException {
    // No shutdown hook: all that was answered is synced, so every stop may as well be a crash.
    Map<String, Path> folders = new LinkedHashMap<>(Map.of(store.address, data));
    folders.putAll(requireNonNullElse(also, Map.of()));
    try (Closer all = Closer.create()) {
      List<StoreServer> servers = new ArrayList<>();
      for (Map.Entry<String, Path> one : folders.entrySet()) {
        StoreServer server =
            StoreServer.start(one.getValue(), one.getKey(), history, tls.map(Tls::read), insecure);
        all.register(server::close);
        servers.add(server);
        System.err.println("Serving the store in " + one.getValue() + " at " + server.address());
      }
      servers.get(0).awaitClose();
    }
  }

  @Command(description = "Print every write that it applied, in order, a JSON line each.")
  int history(
      @Mixin Store store,
      @Option(names = "--from", paramLabel = "N", description = "Skip the first N writes.")
          long from)
      throws IOException {
    if (from < 0) {
      throw new IllegalArgumentException("--from must be 0 or more.");
    }
    return print(store, (client, lines) -> client.history(from, true, lines::print));
  }

  @Command(description = "Print what it holds for one entity. Token 0 means never written.")
  int get(
      @Mixin Store store,
      @Option(names = "--entity", required = true, paramLabel = "KEY") String entity)
      throws IOException {
    return print(store, (client, lines) -> lines.print(client.get(entity)));
  }

  @Command(
      description = {
        "Offer one write directly, as a writer that bypasses the coordinator would.",
        "Prints applied, stale, gap or rejected, and exits 0 only for applied."
      })
  int write(
      @Mixin Store store,
      @Option(names = "--entity", required = true, paramLabel = "KEY") String entity,
      @Option(names = "--token", required = true, paramLabel = "TOKEN") long token,
      @Option(
              names = "--previous",
              required = true,
              paramLabel = "TOKEN",
              description = "The token that the store must hold for the entity now, or 0.")
          long previous,
      @Option(
              names = "--value",
              required = true,
              paramLabel = "JSON",
              description = "null deletes the value.")
          String value)
      throws IOException {
    String json = RecordJson.checkedValue(value);
    Write write =
        Write.newBuilder()
            .setEntity(entity)
            .setToken(token)
            .setPrevious(previous)
            .setValue(ByteString.copyFromUtf8(json.strip().equals("null") ? "" : json))
            .build();
    Answer answer = store.call(client -> client.apply(List.of(write)).join().get(0));
    System.out.println(answer.getVerdict().name().toLowerCase(Locale.ROOT));
    if (!answer.getMessage().isEmpty()) {
      System.err.println(answer.getMessage());
    }
    return answer.getVerdict() == Answer.Verdict.APPLIED ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static int print(Store store, BiConsumer<StoreClient, StoreLines> query)
      throws IOException {
    // System.out would flush often, and hide that a reader such as `head` has gone.
    try (StoreLines lines = new StoreLines(new FileOutputStream(FileDescriptor.out))) {
      return store.call(
          client -> {
            query.accept(client, lines);
            return ExitCode.OK;
          });
    }
  }
}
