# Three simulation seeds missed a rule of liveness

**Found by** the 70,000 seeds from 4,000,000 at b47ffa1. None had a wrong answer. Later changes of the draws moved two of them to other paths, so each cause has a scripted test, which fails without its fix.

| Seed | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 4047522 | 10 epochs in 1.5 s, with 16 retained updates | A late standby offered its more complete table if the timely publisher could copy it. It judged that by their present distance, which is small whenever the stream pauses | Half of the retained feed must span the standby's delay | `ShortRetention.*` |
| 4049502 | An epoch every 400 ms | With an unsequenced feed and untimed heartbeats, no host enters either epoch. Each publisher took the other's for dead, a backoff that is at most 400 ms | That limit holds only for a standby whose epoch would be fresh | `UnsequencedQuietMarket.*` |
| 4056474 | A standby's earlier snapshot was not used | It had adopted a reset that no segment had. The active publisher then rebooted, and started in the lower generation. The two never compared their tables again | A standby announces a generation that its stream lacks | `NeedlessTakeover.ActivePublisherAdoptsAGenerationThatOnlyTheStandbyKnows` |
