# The Python client

A Python application had only the HTTP API, and so had to get the rules for repeating a commit right by itself.
The client takes those rules from [the TypeScript client](typescript-client.md). The open question was how a call that blocks can follow them.

A lock may rightly wait for minutes, and a frozen node must be left within seconds. So a request must be given up on the word of a ping.

| option | verdict |
| --- | --- |
| A blocking library (urllib3, httpx) with a short timeout, and a new lock request after each | A waiter loses its place in line each time, and can starve |
| The same, with another thread that closes the socket | It needs the library's insides |
| Only an asyncio API | A function that blocks stops its own renewals, and most Python applications block |
| aiohttp on one thread of the client's own, behind calls that block | Chosen. A request can be cancelled, and renewals go on while the function runs on the caller's thread |

Only the last was built, and nothing was timed. It costs two changes of thread for each request, and a client does not survive a fork, which it says.

`Decimal` alone does not keep a number's spelling: it writes `0.0000001` as `1E-7`. `JsonNumber` keeps the text.

The first `close` stopped the loop straight after the session, and left TLS sockets open. A pause of a quarter of a second, which aiohttp's manual advises,
still left them open in two runs of three on crowded cores. `close` now aborts them.
