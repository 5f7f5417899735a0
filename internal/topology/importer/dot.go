package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"gonum.org/v1/gonum/graph/formats/dot"
	"gonum.org/v1/gonum/graph/formats/dot/ast"
)

// afterBrace finds semicolons that mean nothing. Graphviz takes one after the graph, and the parser does not.
var afterBrace = regexp.MustCompile(`\}\s*;`)

// readDOT reads a cabling plan of Cumulus PTM, whose edges are "leaf1":"swp1" -- "spine1":"swp7".
func (d *draft) readDOT(text []byte) error {
	text = afterBrace.ReplaceAll(text, []byte("}"))
	file, err := dot.ParseBytes(append(text, '\n')) // a last comment needs its line end
	if err != nil {
		return fmt.Errorf("not a DOT graph: %w", err)
	}
	for _, graph := range file.Graphs {
		if err := d.readStatements(graph.Stmts, nil); err != nil {
			return err
		}
	}
	return nil
}

// readStatements takes the attributes that `node [...]` has set so far.
func (d *draft) readStatements(statements []ast.Stmt, defaults []*ast.Attr) error {
	for _, statement := range statements {
		var err error
		switch s := statement.(type) {
		case *ast.Subgraph:
			err = d.readStatements(s.Stmts, defaults)
		case *ast.EdgeStmt:
			err = d.readEdge(s)
		case *ast.NodeStmt:
			d.readNode(unquote(s.Node.ID), slices.Concat(defaults, s.Attrs))
		case *ast.AttrStmt:
			if s.Kind == ast.NodeKind {
				defaults = slices.Concat(defaults, s.Attrs)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) readNode(device string, attrs []*ast.Attr) {
	var role string
	for _, attr := range attrs {
		switch strings.ToLower(unquote(attr.Key)) {
		case "function", "role":
			role = unquote(attr.Val)
		case "os":
			d.addImage(device, unquote(attr.Val))
		case "address":
			for address := range strings.FieldsSeq(unquote(attr.Val)) {
				d.addAddress(end{device, "lo"}, address, 0)
			}
		}
	}
	d.describe(device, role)
}

func (d *draft) readEdge(s *ast.EdgeStmt) error {
	from, fromOK := dotEnd(s.From)
	to, toOK := dotEnd(s.To.Vertex)
	if !fromOK || !toOK || s.To.To != nil {
		return fmt.Errorf(`the edge %.200q must join two ports, as in "leaf1":"swp1" -- "spine1":"swp7"`, s)
	}
	d.addCable(d.cable(from, to, 0))
	return nil
}

// dotEnd also takes "leaf1:swp1" in one pair of quotes.
func dotEnd(v ast.Vertex) (end, bool) {
	node, ok := v.(*ast.Node)
	if !ok {
		return end{}, false
	}
	if node.Port == nil {
		device, port, ok := strings.Cut(unquote(node.ID), ":")
		return end{device, port}, ok
	}
	port := unquote(node.Port.ID)
	if port == "" { // a port named like a point of the compass
		port = node.Port.CompassPoint.String()
	}
	return end{unquote(node.ID), port}, true
}

func unquote(id string) string {
	if len(id) >= 2 && id[0] == '"' {
		return strings.ReplaceAll(id[1:len(id)-1], `\"`, `"`)
	}
	return id
}
