package io.fencepost.cli.entity;

import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Result;
import io.fencepost.protocol.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "edit",
    customSynopsis = "fencepost edit [OPTIONS] ENTITY -- COMMAND...",
    description = {
      "Runs a command under an entity's lock, and commits what it prints.",
      "The command runs once. It gets {\"version\", \"parts\"} on stdin, and the token in"
          + " FENCEPOST_TOKEN. It prints an object with \"parts\": those that differ are written, null"
          + " deletes one, and those left out stay as they are. Nothing is written if it fails,"
          + " or if it prints another version than it got, or any further field, such as \"events\".",
      "Print only the parts that you mean to change. A number differs if its digits do, and some"
          + " tools respell or round numbers that they merely pass on."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:It is saved, or no part differs.",
      "1:Nothing was written, and never will be.",
      "2:The command line is wrong.",
      "3:It may be saved, now or later. Repeat it only if the command looks at the record first."
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost edit patient/42 -- jq '.parts |= {pharmacy} | .parts.pharmacy.dose += 5'")
public final class EditCommand implements Callable<Integer> {
  /** A whole record, with room for indentation. */
  private static final int MAX_OUTPUT_BYTES = 8 * Limits.MAX_RECORD_BYTES;

  @Mixin private ClientOptions client;
  @Mixin private CallOptions call;
  @Mixin private UnknownPartsOption unknownParts;

  @Parameters(index = "0", paramLabel = "ENTITY", description = "The entity's key.")
  private String entity;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The command and its arguments.")
  private List<String> command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Fencepost fencepost = client.connect();
        Grant grant = fencepost.lock(entity, call.addTo(client.options()))) {
      EntityRecord record = unknownParts.checked(grant.record());
      Result result = grant.commit(RecordJson.changeBetween(record, runCommand(grant)));
      if (!result.changed()) {
        System.err.println("No part differs, so nothing was written.");
      }
      System.out.println("{\"version\":" + result.version() + "}");
    }
    return ExitCode.OK;
  }

  private byte[] runCommand(Grant grant) throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().put("FENCEPOST_TOKEN", Long.toString(grant.token()));
    Process process = builder.start();
    try {
      // Fed from another thread, or a command that prints as it reads would fill both pipes. That
      // fails, and rightly goes unnoticed, if the command does not read at all.
      CompletableFuture.runAsync(() -> feed(process, RecordJson.line(grant.record())));
      byte[] printed = process.getInputStream().readNBytes(MAX_OUTPUT_BYTES);
      if (printed.length == MAX_OUTPUT_BYTES) {
        throw new IllegalStateException("The command printed too much. Nothing was written.");
      }
      if (process.waitFor() != 0) {
        throw new IllegalStateException(
            "%s exited with %d. Nothing was written."
                .formatted(command.get(0), process.exitValue()));
      }
      return printed;
    } finally {
      process.destroyForcibly();
    }
  }

  private static void feed(Process process, byte[] record) {
    try (OutputStream stdin = process.getOutputStream()) {
      stdin.write(record);
    } catch (IOException closed) {
      throw new UncheckedIOException(closed);
    }
  }
}
