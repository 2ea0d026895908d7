# Time tables

## The question for 60 machines

Where does an update's time go with the whole design load, a UDP feed and a standby, on 60 machines without multicast, and how far is that from raw sockets on the
same machines? One machine cannot answer it: 60 emulated hosts need more than its 32 cores, and its bridge has neither a real link's capacity nor its round trip.
The smallest cluster that answers it has the design's 60 hosts and one machine for the feed.
