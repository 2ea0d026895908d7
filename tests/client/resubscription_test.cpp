// A removal and an addition of one instrument while a batch is being delivered.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using Resubscription = SubscriberFixture;

TEST_F(Resubscription, InOneCallbackGetsASnapshot) {
  subscribe({.symbols = {"IBM", "BAC"}, .prefixes = {"X"}});
  host.publish_quotes(0, 1);
  log.after_event = [&](const std::string& line) {
    if (!line.starts_with("update")) return;
    subscriber->unsubscribe("BAC");
    subscriber->subscribe("BAC");
    subscriber->unsubscribe_prefix("X");
    subscriber->subscribe_prefix("X");
  };
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM", "snapshot 1:4 BAC XOM"));
}

TEST_F(Resubscription, InstrumentThatIsAlwaysSelectedLosesNoUpdate) {
  subscribe({.symbols = {"IBM"}, .prefixes = {"I"}});
  host.publish_quotes(0, 40);
  log.after_event = [&](const std::string& line) {
    if (line != "update 4 IBM") return;
    subscriber->unsubscribe("IBM");
    subscriber->subscribe("IBM");
    subscriber->unsubscribe_prefix("I");
  };
  EXPECT_THAT(drain(), testing::AllOf(testing::SizeIs(40), testing::Each(HasSubstr("update"))));
}

TEST_F(Resubscription, ByAnotherKindOfPatternGetsASnapshot) {
  subscribe({.symbols = {"IBM", "BAC"}, .prefixes = {"X"}});
  host.publish_quotes(0, 1);
  log.after_event = [&](const std::string& line) {
    if (!line.starts_with("update")) return;
    subscriber->unsubscribe("BAC");
    subscriber->subscribe_prefix("B");
    subscriber->unsubscribe_prefix("X");
    subscriber->subscribe("XOM");
  };
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM", "snapshot 1:4 BAC XOM"));
}

TEST_F(Resubscription, RemovalAfterACallbackThrewTakesEffectAtOnce) {
  subscribe({.symbols = {"IBM", "BAC"}});
  host.publish_quotes(0, 10);
  host.publish_quotes(1, 10);
  host.publish_quotes(0, 1);
  host.publish_quotes(1, 10);
  log.after_event = [](const std::string& line) {
    if (line == "update 13 IBM") throw std::runtime_error("test");
  };
  EXPECT_THROW(drain(), std::runtime_error);
  log.lines.clear();
  subscriber->unsubscribe("BAC");
  EXPECT_EQ(subscriber->get_last_state({1}), InstrumentState{});
  subscriber->subscribe("BAC");
  EXPECT_THAT(drain(), ElementsAre("update 24 IBM", "snapshot 1:34 BAC"));
}

}  // namespace
}  // namespace furlong::test_support
