# One parser for typed JSON

## The problem

A review ran some fifty everyday variations of each typed file. An options file with a closing brace too many lost all that followed, so updates went to the ready-made table, and `verify` exited 0.
A column that was mapped twice took the second field. Protobuf's `JsonFormat` reads with Gson in its lenient mode, and stops after the first value.
A node's file, a workload, `edit` and `store write` each had a parser of their own, with other rules and other messages.

## What was chosen

`TypedJson` reads them all from bytes, with Jackson's check for repeated names. Jackson passes a byte order mark and knows UTF-16, so there is no decoding of our own.
`JsonFormat` still maps the options to their message, but gets only what the strict parser has written anew.

Jackson's messages quote the text, which may be a password file that was named by mistake. So only the line, the column, a repeated name and a cause in our own words are given.

## What it cost

The lenient parser also took names without quotes, single quotes and comments. The manual never showed those, but the project's own tests used them in more than twenty classes, which was a surprise.
They keep that shorthand by calling the second stage directly, which no command does. To accept it from users would have taken three switches of Jackson's, and left options as the one file with other rules.

A body over HTTP keeps its streaming parser, which takes parts as ranges of bytes. It still refuses a byte order mark, but now says so.
