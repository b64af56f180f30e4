package io.fencepost.cli.entity;

import io.fencepost.client.EntityRecord;
import picocli.CommandLine.Option;

/** A script that reads {@code .parts.clinic} would take an unknown part for an absent one. */
final class UnknownPartsOption {
  // It gives an answer in place of BUSY. The command was not measured. It is off because a script
  // would take an unknown part for an absent one, so give it only if the script reads
  // "unknown_parts". See journal/unknown-parts.md.
  @Option(
      names = "--allow-unknown-parts",
      description =
          "Goes ahead while a database that is being imported is away, and lists it under"
              + " \"unknown_parts\". Such a part cannot be written.")
  private boolean allowed;

  EntityRecord checked(EntityRecord record) {
    if (!allowed && !record.importingParts().isEmpty()) {
      throw new IllegalStateException(
          "BUSY: The entity's row could not be imported from %s. Try again later, or give --allow-unknown-parts."
              .formatted(String.join(" and ", record.importingParts())));
    }
    return record;
  }
}
