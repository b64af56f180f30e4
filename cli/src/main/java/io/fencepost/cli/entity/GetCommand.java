package io.fencepost.cli.entity;

import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Prints an entity's latest acknowledged record. Fails if it was never written.",
    footerHeading = "%nExample:%n",
    footer = "  fencepost get patient/42")
public final class GetCommand implements Runnable {
  @Mixin private ClientOptions client;
  @Mixin private CallOptions call;
  @Mixin private UnknownPartsOption unknownParts;

  @Parameters(paramLabel = "ENTITY", description = "The entity's key.")
  private String entity;

  @Override
  public void run() {
    try (Fencepost fencepost = client.connect()) {
      EntityRecord record =
          unknownParts.checked(fencepost.get(entity, call.addTo(client.options())));
      if (record.version() == 0 && record.importingParts().isEmpty()) {
        throw new IllegalArgumentException(entity + " was never written.");
      }
      System.out.writeBytes(RecordJson.line(record));
    }
  }
}
