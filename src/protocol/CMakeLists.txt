furlong_add_component(protocol furlong::wire)
