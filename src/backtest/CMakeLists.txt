furlong_add_component(backtest furlong::client furlong::files)
