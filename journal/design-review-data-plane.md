# Design review of the data plane

A model that had not written the code read the client, the gateway, the volume, the chunk store and the packages below
them. It looked for lost or wrong bytes, pooled memory that is reused while referenced, leaks and hangs. It found no
lost or wrong bytes, and no way for one request to see another's data.

## Defects

Each was reproduced by a test before it was fixed.

### An object with too many chunks could not be read whole

An upload that is short of memory writes chunks as small as 64 KiB, and a lookup returned every chunk of its range. At
about 250,000 chunks, which is 15 GiB or more, the response exceeded the 16 MiB limit of a message. Each coordinator
then closed the connection. A one-off test with 17 parts of 16,384 chunks of 320 bytes failed in that way, and passes
with the fix. It takes 55 s, so the permanent tests lower the limit instead.

| Option | Result, by reasoning |
|---|---|
| Refuse to complete such an upload | A valid upload fails at its end, because of the gateway's load |
| Raise the message limit | 100 GiB can have 1.6 million chunks, about 100 MB |
| Look up 8 GiB at a time | Needs no wire change, but every larger download fails if its key is overwritten |
| Return as many chunks as fit, and look up the rest later (chosen) | Every response that fitted before is unchanged |

The limit is a field of the request, 5 bytes, because an older client cannot handle a truncated list. The remaining
chunks can be looked up only while their version is current; otherwise the download ends with `ErrUnreadable`.

### A small upload budget failed every large put

The minimum chunk size is 1/2048 of the bytes so far, and a growing buffer is reserved before its predecessor is
released. With a budget of 1 MiB the two no longer fitted after 1 GiB; a 5 GiB put needed 6 MiB. The error was
`ErrOverloaded`, on every attempt. The minimum is now also bounded by half of the budget, and a test checks that the
shortest chunks of 5 GiB still fit in one part.

### A stopping volume could hang

The vote for a replica that already exists is a read job, and a stopping volume drops its queued jobs. The handler of a
repeated `Copy` waited for that job without a limit, and so did `Run`. The leader does not repeat a `Copy` today, so the
defect was latent.

## Structure

- `volume.Run` and `volume.ReadState` each read the three state files. They now share one function, and `Run` leaves
  the services to another.
- The chunk store's log position has its own file. Three parameters no longer shadow the constants of the batch budgets.
- `deadcode` finds only `client.ReadConfig`, which is public API. A search for runs of 5 repeated lines found no shared
  logic in production code.

## Rejected

| Finding | Why it stays |
|---|---|
| If a lease expires just before the last command of a large put or part, that refusal is the stored outcome of its idempotency token. Retries under the token fail for 15 minutes. | It needs a stall of about 60 s at that step, and the answer "no effect" is true. Not storing it would make coordinators of different releases diverge. [It was later fixed in the client](limits-of-the-api.md#an-expired-lease-failed-every-retry). |
| A read ahead can outlive the gateway's pooled `Object` | `Close` waits for every read ahead, and runs before the request returns to its pool. |
| The digest goroutines can outlive a pooled request | `Splitter.Close` waits for them, and each queued segment holds a reference to its buffer. |
| A late reply can reach a pooled `retry.Waiter` | A waiter with an outstanding callback is not pooled. |
| A hole can be punched under a record that the survey missed | A batch owns its pages, and its entries and its garbage enter the index under one lock. |
| The write cache can serve a removed replica | `Read` consults the index first. |
| Replies that lose a hedge are not released | Such a buffer is garbage collected and holds no budget. |
| Only tests call `sigv4.Signer.Sign` | The S3 suite needs it for requests that no SDK sends, and it shares the unexported canonical form. |
| `volume.register` has 48 lines | It shows the order of R12 in one place. |
