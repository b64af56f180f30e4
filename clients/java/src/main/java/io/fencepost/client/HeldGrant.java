package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Update;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** A grant in the application's hands. Any thread may use it. */
final class HeldGrant implements Grant {
  private final Client client;
  private final String entity;
  private final Options options;
  private final long token;
  private final EntityRecord record;
  private final Lease tenure;
  private final AtomicBoolean used = new AtomicBoolean();

  HeldGrant(Client client, String entity, Options options, Granted granted, Lease tenure) {
    this.client = client;
    this.entity = entity;
    this.options = options;
    this.tenure = tenure;
    token = granted.getToken();
    record = EntityRecord.of(granted.getRecord());
  }

  @Override
  public long token() {
    return token;
  }

  @Override
  public EntityRecord record() {
    return record;
  }

  @Override
  public Result commit(Change change) {
    return client.await(executor -> use(change, executor));
  }

  @Override
  public CompletableFuture<Result> commitAsync(Change change) {
    return client.submit(executor -> use(change, executor));
  }

  @Override
  public void close() {
    if (!used.getAndSet(true)) {
      client.session().post(tenure::release);
    }
  }

  private Operation<Result> use(Change change, Executor executor) {
    Update update = Change.Parts.of(change);
    if (used.getAndSet(true)) {
      throw new IllegalStateException("This grant was already committed or closed. Lock again.");
    }
    return update == null ? new EmptyCommit(executor) : new CommitOperation(update, executor);
  }

  private final class CommitOperation extends Operation<Result> {
    private final Update update;

    CommitOperation(Update update, Executor executor) {
      super(client.session(), HeldGrant.this.entity, HeldGrant.this.options, executor);
      this.update = update;
    }

    @Override
    boolean isNewWork() {
      return false;
    }

    @Override
    void begin() {
      tenure.commit(List.of(update), () -> succeed(new Result(token, true)), this::fail);
    }

    @Override
    FencepostException withdraw() {
      return tenure.abandonCommit();
    }
  }

  /**
   * There is no write to be fenced, so a read must show that the record is still the latest. The
   * lock is kept meanwhile, so that a grant which still stands is never called fenced.
   */
  private final class EmptyCommit extends Operation<Result> {
    private final RetryingRequest read;

    EmptyCommit(Executor executor) {
      super(client.session(), HeldGrant.this.entity, HeldGrant.this.options, executor);
      read = ReadOperation.call(session.router(), entity, options, this::read, this::failed);
    }

    @Override
    boolean isNewWork() {
      return false;
    }

    @Override
    void begin() {
      read.dispatch();
    }

    @Override
    FencepostException withdraw() {
      tenure.release();
      return read.abandon();
    }

    private void read(EntityRecord latest) {
      if (latest.isSameAs(record)) {
        tenure.release();
        succeed(new Result(record.version(), false));
      } else {
        failed(
            new RefusedException(
                Code.FENCED,
                "The grant had ended, and the record has changed since. Lock again and start over."));
      }
    }

    private void failed(FencepostException failure) {
      tenure.release();
      fail(failure);
    }
  }
}
