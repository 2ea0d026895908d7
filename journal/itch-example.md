# An ITCH handler as the test of the publishing calls

## Problem

A MoldUDP64 handler that followed the 0.2.0 docs made old prices fresh after a rewind. No test used a feed with an exchange's numbering.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Session start | The time of message 1 | The session's name, which has no order; midnight, which a second session of the day would reuse |
| Arrival time of a retransmission | When its loss was first known | Its reception, which hides the wait |
| A quiet market | Only the exchange's heartbeats | A local timer, which cannot tell silence from a failed line |

## What tests/itch and linked_feed_test found

| Case | Cause | Fix |
|---|---|---|
| Both handlers state a loss, and the old quote stays fresh | The standby continued the stream from the position of its own loss | It continues only a segment beyond that position |
| A late joiner in a quiet market is never ready | Symbols were compared at the last update, before its snapshot | Also at the stream's known position |
| Readiness ends between one-second heartbeats | Silence was measured on the clock | It is measured against the stream's origin time |

A wrong guess: a planted handler with its own session start and feed times repeated no trade after a rewind. Its true arrival times kept it
from taking over, so the planted bug replaces those too.

## Public messages

The normalizer and a second decoder in Python agreed on 402 sample messages of Open-Markets-Initiative/omi-data-packets, and on the 12,012
simulated ones of DavZim/RITCH. Of the samples, 139 refer to an order outside their file, which both reported. No whole real day was tried.

## A handler and a sender written from the installed documents

Senders in C++ and C worked at once. A handler's sequence from 0, a session start in seconds, a feed time since midnight and an arrival time on the wall clock
were each refused with their cause, and a feed time that is an hour behind gave `feed_late`.

| Finding | Result |
|---|---|
| Handlers that restart and reuse their session start all stay standbys, so `reset-feed` found no active publisher on a machine with several hosts | It takes a running standby |
| Readers then have the cause `publisher`; the call's result, the log and the readiness name the conflict | Left, and in the runbook |
| The log blamed `max_instruments` for refused calls | It also names the calls' results |
| A feed time that is an hour ahead is accepted without a message | Left. It hides only a delay that the feed has had since the session began |
