package io.fencepost.node.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static io.fencepost.node.transport.Fields.count;
import static io.fencepost.node.transport.Fields.decode;
import static io.fencepost.node.transport.Fields.encode;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.PeerWire;
import io.fencepost.protocol.PeerWire.Head;
import io.fencepost.protocol.PeerWire.Letter;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Members;
import io.fencepost.raft.Message;
import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Check;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.Offer;
import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.PreVoted;
import io.fencepost.raft.Message.Question;
import io.fencepost.raft.Message.Rejected;
import io.fencepost.raft.Message.Stopping;
import io.fencepost.raft.Message.TakeOver;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Message.Voted;
import io.fencepost.raft.Message.WantsLead;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState.Loss;
import io.fencepost.raft.Restarts;
import io.fencepost.raft.Snapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Envelopes as frames, and back. A command is copied once on each side. */
final class Letters {
  private Letters() {}

  /** It names neither end, since the connection does. */
  static Frame seal(int group, Envelope envelope) {
    Letter.Builder letter = Letter.newBuilder().setGroup(group).setHistory(envelope.history());
    envelope.restarts().counts().forEach((node, count) -> letter.putRestarts(node.name(), count));
    Message message = envelope.message();
    if (message instanceof Message.InTerm inTerm) {
      letter.setTerm(inTerm.term());
    }
    List<ByteString> commands = List.of();
    if (message instanceof Append append) {
      commands = new ArrayList<>(append.entries().size());
      letter.setAppend(write(append, commands));
    } else {
      write(message, letter);
    }
    return new Frame(Head.newBuilder().setLetter(letter).build(), commands);
  }

  /**
   * @throws RuntimeException if no replica would send that
   */
  static Envelope open(NodeId from, NodeId to, Letter letter, ByteBuffer load) {
    Message message = read(letter, load);
    checkArgument(letter.getGroup() >= 0 && !load.hasRemaining(), "a letter is malformed");
    Restarts restarts = Restarts.NONE;
    if (letter.getRestartsCount() > 0) {
      ImmutableSortedMap.Builder<NodeId, Long> counts = ImmutableSortedMap.naturalOrder();
      letter.getRestartsMap().forEach((name, count) -> counts.put(new NodeId(name), count(count)));
      restarts = new Restarts(counts.buildOrThrow());
    }
    return new Envelope(from, to, letter.getHistory(), restarts, message);
  }

  private static void write(Message message, Letter.Builder letter) {
    if (message instanceof Accepted accepted) {
      letter.setAccepted(
          PeerWire.Accepted.newBuilder()
              .setAttempt(accepted.attempt())
              .setIndex(accepted.index())
              .setCommitIndex(accepted.commitIndex())
              .setSound(accepted.sound()));
    } else if (message instanceof Check check) {
      letter.setCheck(check.round());
    } else if (message instanceof Checked checked) {
      letter.setChecked(checked.round());
    } else if (message instanceof Rejected rejected) {
      letter.getRejectedBuilder().setAttempt(rejected.attempt()).setHint(encode(rejected.hint()));
    } else if (message instanceof Offer offer) {
      letter
          .getOfferBuilder()
          .setAttempt(offer.attempt())
          .setLast(encode(offer.snapshot().last()))
          .setConfiguration(encode(offer.snapshot().configuration()));
    } else if (message instanceof PreVote request) {
      letter.setPreVote(encode(request.last()));
    } else if (message instanceof VoteRequest request) {
      letter.setVoteRequest(encode(request.last()));
    } else if (message instanceof PreVoted reply) {
      letter.setPreVoted(reply.granted());
    } else if (message instanceof Voted reply) {
      letter.setVoted(reply.granted());
    } else if (message instanceof TakeOver) {
      letter.setTakeOver(true);
    } else if (message instanceof WantsLead) {
      letter.setWantsLead(true);
    } else if (message instanceof Stopping) {
      letter.setStopping(true);
    } else if (message instanceof Question question) {
      letter.getQuestionBuilder().setRound(question.round()).setAwaited(question.awaited());
    } else {
      Answer answer = (Answer) message;
      letter.setTerm(answer.term()).setAnswer(write(answer));
    }
  }

  private static Message read(Letter letter, ByteBuffer load) {
    long term = count(letter.getTerm());
    return switch (letter.getMessageCase()) {
      case APPEND -> read(term, letter.getAppend(), load);
      case ACCEPTED -> {
        PeerWire.Accepted it = letter.getAccepted();
        yield new Accepted(
            term, it.getAttempt(), count(it.getIndex()), count(it.getCommitIndex()), it.getSound());
      }
      case CHECK -> new Check(term, letter.getCheck());
      case CHECKED -> new Checked(term, letter.getChecked());
      case REJECTED ->
          new Rejected(
              term, letter.getRejected().getAttempt(), decode(letter.getRejected().getHint()));
      case OFFER -> {
        PeerWire.Offer it = letter.getOffer();
        Snapshot snapshot = new Snapshot(decode(it.getLast()), decode(it.getConfiguration()));
        yield new Offer(term, it.getAttempt(), snapshot);
      }
      case PRE_VOTE -> new PreVote(term, decode(letter.getPreVote()));
      case VOTE_REQUEST -> new VoteRequest(term, decode(letter.getVoteRequest()));
      case PRE_VOTED -> new PreVoted(term, letter.getPreVoted());
      case VOTED -> new Voted(term, letter.getVoted());
      case TAKE_OVER -> new TakeOver(term);
      case WANTS_LEAD -> new WantsLead(term);
      case STOPPING -> new Stopping(term);
      case QUESTION ->
          new Question(letter.getQuestion().getRound(), letter.getQuestion().getAwaited());
      case ANSWER -> read(term, letter.getAnswer());
      case MESSAGE_NOT_SET -> throw new IllegalArgumentException("a letter has no message");
    };
  }

  private static PeerWire.Append.Builder write(Append append, List<ByteString> commands) {
    PeerWire.Append.Builder out =
        PeerWire.Append.newBuilder()
            .setAttempt(append.attempt())
            .setPrevious(encode(append.previous()))
            .setCommitIndex(append.commitIndex());
    for (Entry entry : append.entries()) {
      out.addTerms(entry.term()).addCommandBytes(entry.command().size());
      commands.add(entry.command());
      if (entry.members() != null) {
        out.putMembers(entry.index(), encode(entry.members()));
      }
    }
    return out;
  }

  private static Append read(long term, PeerWire.Append in, ByteBuffer load) {
    checkArgument(in.getTermsCount() == in.getCommandBytesCount(), "an entry is incomplete");
    Position previous = decode(in.getPrevious());
    Position last = previous;
    List<Entry> entries = new ArrayList<>(in.getTermsCount());
    for (int i = 0; i < in.getTermsCount(); i++) {
      checkArgument(
          last.term() <= in.getTerms(i) && in.getTerms(i) <= term, "entries are out of order");
      last = new Position(in.getTerms(i), last.index() + 1);
      Members members =
          in.getMembersCount() > 0 && in.containsMembers(last.index())
              ? decode(in.getMembersOrThrow(last.index()))
              : null;
      entries.add(new Entry(last, ByteString.copyFrom(load, in.getCommandBytes(i)), members));
    }
    return new Append(term, in.getAttempt(), previous, entries, count(in.getCommitIndex()));
  }

  private static PeerWire.Answer.Builder write(Answer answer) {
    PeerWire.Answer.Builder out =
        PeerWire.Answer.newBuilder()
            .setRound(answer.round())
            .setLast(encode(answer.last()))
            .setCommitted(encode(answer.committed()))
            .setSettled(encode(answer.settled()))
            .setIdle(answer.idle())
            .setReopened(answer.isReopened())
            .setWitnesses(answer.witnesses());
    answer.later().forEach(configuration -> out.addLater(encode(configuration)));
    if (answer.floor() != null) {
      out.setFloor(encode(answer.floor()));
    }
    Loss loss = answer.loss();
    if (loss != null) {
      PeerWire.Answer.Loss.Builder lost = out.getLossBuilder();
      if (loss.recalled() != null) {
        lost.setRecalled(encode(loss.recalled()));
      }
    }
    return out;
  }

  private static Answer read(long term, PeerWire.Answer in) {
    PeerWire.Answer.Loss loss = in.getLoss();
    return new Answer(
        in.getRound(),
        term,
        decode(in.getLast()),
        decode(in.getCommitted()),
        decode(in.getSettled()),
        in.getLaterList().stream().map(Fields::decode).toList(),
        in.hasFloor() ? decode(in.getFloor()) : null,
        in.hasLoss() ? new Loss(loss.hasRecalled() ? decode(loss.getRecalled()) : null) : null,
        in.getIdle(),
        in.getReopened(),
        in.getWitnesses());
  }
}
