furlong_add_test(backtest furlong::backtest furlong::feed
                 DETERMINISTIC_TESTS *EventProperty.* BookFiles.* RecordingBacktest.*)
target_compile_definitions(backtest_test PRIVATE FURLONG_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
