package io.fencepost.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.text.TextTable;
import io.fencepost.core.rights.Rights;
import io.fencepost.protocol.AccessChange;
import io.fencepost.protocol.AccessChange.Kind;
import io.fencepost.protocol.AccessRule;
import io.fencepost.protocol.PartRights;
import io.fencepost.protocol.PlacementChange;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "access",
    description = {
      "Says which parts each certificate may read and write, and shuts certificates out.",
      "",
      "Each change returns once every shard goes by it. It ends the grants that are open, and the"
          + " clients take theirs again."
    },
    footerHeading = NodesCommand.EXAMPLES,
    footer = {
      "  fencepost access set billing --read billing,adt --write billing",
      "  fencepost access deny ward-7"
    })
public final class AccessCommand {
  private static final String NAME =
      "The CN of the certificates, or '*' for all applications that have no rule of their own.";
  private static final String DATABASES =
      " with commas between them, or '*' for all. Default: none.";
  private static final String SHARED = "--shared-with-node";
  private static final String SHARED_MEANS =
      "Goes ahead although a node's certificate has that name too. The node is not affected.";
  private static final PartRights ALL =
      PartRights.newBuilder().addRead(Rights.ANY).addWrite(Rights.ANY).build();

  @Command(
      name = "list",
      description = "Shows the rules. A certificate that none fits may read and write every part.",
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost access list")
  void list(
      @Mixin Endpoints endpoints,
      @Option(names = "--json", description = "Prints them as JSON, on one line.") boolean json)
      throws InterruptedException {
    try (DatabaseList calls = new DatabaseList(endpoints)) {
      List<AccessRule> rules = calls.charter().getAccess().getRulesList();
      System.out.print(json ? asJson(rules) + "\n" : asTable(rules));
    }
  }

  @Command(
      name = "set",
      description = {
        "Limits a name to those parts, in place of any limits that it had.",
        "",
        "An event needs the right to write its database, and a patch also the right to read. An"
            + " operator with limits can do only what an application can."
      },
      footerHeading = NodesCommand.EXAMPLES,
      footer = {
        "  fencepost access set billing --read billing,adt --write billing",
        "  fencepost access set '*' --read adt"
      })
  void set(
      @Mixin Endpoints endpoints,
      @Parameters(paramLabel = "NAME", description = NAME) String name,
      @Option(
              names = "--read",
              paramLabel = "DATABASES",
              defaultValue = "",
              description = "Those that it may read," + DATABASES)
          String read,
      @Option(
              names = "--write",
              paramLabel = "DATABASES",
              defaultValue = "",
              description = "Those that it may write," + DATABASES)
          String write,
      @Option(names = SHARED, description = SHARED_MEANS) boolean shared)
      throws InterruptedException {
    Splitter names = Splitter.on(',').omitEmptyStrings();
    PartRights.Builder parts =
        PartRights.newBuilder().addAllRead(names.split(read)).addAllWrite(names.split(write));
    change(endpoints, wish(Kind.SET, name).setParts(parts).setSharedWithNode(shared));
  }

  @Command(
      name = "deny",
      description = "Shuts every certificate of that name out, and closes their connections.",
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost access deny ward-7")
  void deny(
      @Mixin Endpoints endpoints,
      @Parameters(paramLabel = "NAME", description = NAME) String name,
      @Option(names = SHARED, description = SHARED_MEANS) boolean shared)
      throws InterruptedException {
    change(endpoints, wish(Kind.DENY, name).setSharedWithNode(shared));
  }

  @Command(
      name = "allow",
      description = "Lets a denied name in again, with the limits that it had.",
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost access allow ward-7")
  void allow(
      @Mixin Endpoints endpoints, @Parameters(paramLabel = "NAME", description = NAME) String name)
      throws InterruptedException {
    change(endpoints, wish(Kind.ALLOW, name));
  }

  @Command(
      name = "clear",
      description = "Removes a name's rule, with its limits and its denial.",
      footerHeading = NodesCommand.EXAMPLES,
      footer = "  fencepost access clear billing")
  void clear(
      @Mixin Endpoints endpoints, @Parameters(paramLabel = "NAME", description = NAME) String name)
      throws InterruptedException {
    change(endpoints, wish(Kind.CLEAR, name));
  }

  private static AccessChange.Builder wish(Kind kind, String name) {
    return AccessChange.newBuilder().setKind(kind).setName(name);
  }

  private static void change(Endpoints endpoints, AccessChange.Builder wish)
      throws InterruptedException {
    try (DatabaseList calls = new DatabaseList(endpoints)) {
      List<AccessRule> rules =
          calls.change(PlacementChange.newBuilder().setAccess(wish)).getAccess().getRulesList();
      System.out.print(
          asTable(
              rules.stream()
                  .filter(
                      it -> it.getName().equals(wish.getName()) || it.getName().equals(Rights.ANY))
                  .toList()));
    }
  }

  private static String asTable(List<AccessRule> rules) {
    TextTable table = new TextTable("NAME", "STATE", "READ", "WRITE");
    for (AccessRule rule : rules) {
      table.add(
          rule.getName(),
          rule.getDenied() ? "denied" : "limited",
          asCell(partsOf(rule).getReadList()),
          asCell(partsOf(rule).getWriteList()));
    }
    return rules.isEmpty()
        ? "No rule applies, so every part may be read and written.\n"
        : table.toString();
  }

  private static String asCell(List<String> databases) {
    return databases.isEmpty() ? "-" : String.join(",", databases);
  }

  private static ArrayNode asJson(List<AccessRule> rules) {
    ArrayNode all = JsonNodeFactory.instance.arrayNode();
    for (AccessRule rule : rules) {
      ObjectNode json = all.addObject().put("name", rule.getName()).put("denied", rule.getDenied());
      partsOf(rule).getReadList().forEach(json.putArray("read")::add);
      partsOf(rule).getWriteList().forEach(json.putArray("write")::add);
    }
    return all;
  }

  private static PartRights partsOf(AccessRule rule) {
    return rule.hasParts() ? rule.getParts() : ALL;
  }
}
