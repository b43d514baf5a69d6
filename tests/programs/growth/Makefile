CARGO = cargo
OUT   = target

.PHONY: rust_growth
rust_growth:
	$(CARGO) install --quiet --locked --force --no-track --path . --target-dir $(OUT)/cargo --root $(OUT)/cargo
	mv $(OUT)/cargo/bin/$@ $(OUT)/$@
