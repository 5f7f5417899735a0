package pool

// TouchAll asks for every hit to be weighed again.
func (p *Pool) TouchAll() {
	for n := range p.seconds {
		p.changed[n] = true
	}
}
