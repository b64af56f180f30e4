package io.fencepost.cli.cluster;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.PlacementCalls;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.cli.cluster.Rearrangement.Wish;
import io.fencepost.cli.text.Question;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.Replacement;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "nodes",
    description =
        "Lists, adds, demotes, drains, removes and replaces nodes while the cluster serves.",
    subcommands = {ConfirmDisksCommand.class, OverrideGuardCommand.class},
    footerHeading = NodesCommand.EXAMPLES,
    footer = {
      "  fencepost nodes add host-d:7400 --wait",
      "  fencepost nodes replace node-1 host-e:7400 --wait"
    })
public final class NodesCommand {
  static final String EXAMPLES = "%nExamples:%n";
  private static final String MEMBER = "A member's name.";
  private static final String NEW_ADDRESS = "The HOST:PORT that a new node has as its `address`.";

  @Command(
      name = "list",
      description = "Shows each node's state and zone, and its share of the keys.",
      footerHeading = EXAMPLES,
      footer = "  fencepost nodes list --json | jq '.[] | {name, state, standing}'")
  void list(
      @Mixin Endpoints endpoints,
      @Option(names = "--json", description = "Prints the `nodes` of /v1/status, on one line.")
          boolean json)
      throws InterruptedException {
    ClusterStatus status = new StatusSource(endpoints).fetch();
    System.out.print(
        json
            ? ClusterStatus.toJson(status.nodes())
            : StatusText.nodes(status) + "\n" + StatusText.placement(status.placement()));
  }

  @Command(
      name = "add",
      description = {
        "Makes waiting nodes members, and gives them their share of the keys.",
        "",
        "First start each with `fencepost node`, on an empty folder, with a member in its `peers`."
      },
      footerHeading = EXAMPLES,
      footer = "  fencepost nodes add host-d:7400 host-e:7400 host-f:7400 --wait")
  void add(
      @Mixin Rearrangement rearrangement,
      @Parameters(paramLabel = "ADDRESS", arity = "1..*", description = NEW_ADDRESS)
          List<String> addresses)
      throws InterruptedException {
    rearrangement.request(
        addresses.stream()
            .map(address -> new Wish(change().setAdd(checked(address)), address + " is a member."))
            .toList());
  }

  @Command(
      name = "drain",
      description = "Moves a node's replicas to the other nodes. It stays a member.",
      footerHeading = EXAMPLES,
      footer = {"  fencepost nodes drain node-4 --wait", "  fencepost nodes drain node-4 --undo"})
  void drain(
      @Mixin Rearrangement rearrangement,
      @Parameters(paramLabel = "NAME", description = MEMBER) String name,
      @Option(names = "--undo", description = "Lets it hold replicas again.") boolean undo)
      throws InterruptedException {
    rearrangement.request(
        undo
            ? new Wish(change().setUndrain(name), name + " may hold replicas again.")
            : new Wish(change().setDrain(name), name + " is being drained."));
  }

  @Command(
      name = "demote",
      description = "Makes a node lead nothing while others can. It keeps its replicas.",
      footerHeading = EXAMPLES,
      footer = "  fencepost nodes demote node-2")
  void demote(
      @Mixin Endpoints endpoints,
      @Parameters(paramLabel = "NAME", description = MEMBER) String name)
      throws InterruptedException {
    record(endpoints, change().setDemote(name));
    System.out.println(name + " is demoted, and hands its shards over within seconds.");
  }

  @Command(
      name = "promote",
      description = "Lets a demoted node lead again.",
      footerHeading = EXAMPLES,
      footer = "  fencepost nodes promote node-2")
  void promote(
      @Mixin Endpoints endpoints,
      @Parameters(paramLabel = "NAME", description = MEMBER) String name)
      throws InterruptedException {
    record(endpoints, change().setPromote(name));
    System.out.println(name + " may lead again, and takes its shards back if it is well.");
  }

  private static void record(Endpoints endpoints, PlacementChange.Builder wish)
      throws InterruptedException {
    try (PlacementCalls calls = new PlacementCalls(endpoints)) {
      calls.change(wish.build());
    }
  }

  @Command(
      name = "remove",
      description = "Takes a drained node, or one that is lost for good, out of the cluster.",
      footerHeading = EXAMPLES,
      footer = {"  fencepost nodes remove node-4", "  fencepost nodes remove node-2 --gone --wait"})
  void remove(
      @Mixin Rearrangement rearrangement,
      @Mixin Question question,
      @Parameters(paramLabel = "NAME", description = MEMBER) String name,
      // It restores three replicas without the dead node. It is off because it cannot be taken
      // back, and the node may only be restarting. Give it if the machine is lost. No gain was
      // measured. See journal/placement.md.
      @Option(
              names = "--gone",
              description = "It is dead and will not return. Its replicas are made anew elsewhere.")
          boolean gone)
      throws IOException, InterruptedException {
    question.confirm(
        gone
            ? "What %s holds will be given up, and it can never return.".formatted(name)
            : "%s will stop, and its name can never be used again.".formatted(name));
    rearrangement.request(
        gone
            ? new Wish(change().setDeclareGone(name), name + " is declared gone.")
            : new Wish(change().setRemove(name), name + " is removed."));
  }

  @Command(
      name = "replace",
      description = {
        "Adds a waiting node, and removes an old one, live or dead, once nothing depends on it.",
        "",
        "Start the new node as for `nodes add`. It needs a name of its own."
      },
      footerHeading = EXAMPLES,
      footer = "  fencepost nodes replace node-1 host-d:7400 --wait")
  void replace(
      @Mixin Rearrangement rearrangement,
      @Mixin Question question,
      @Parameters(paramLabel = "OLD", description = MEMBER) String name,
      @Parameters(paramLabel = "NEW-ADDRESS", description = NEW_ADDRESS) String address)
      throws IOException, InterruptedException {
    Replacement.Builder replacement =
        Replacement.newBuilder().setOldName(name).setNewAddress(checked(address));
    question.confirm(
        "%s will be removed for good. If it does not answer, it is declared gone.".formatted(name));
    rearrangement.request(
        new Wish(change().setReplace(replacement), address + " is taking over from " + name + "."));
  }

  private static PlacementChange.Builder change() {
    return PlacementChange.newBuilder();
  }

  private static String checked(String address) {
    return Charters.checkAddress("The node's address", address);
  }
}
