furlong_add_test(feed furlong_feed)
